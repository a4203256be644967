"""gimbal backup, restore and flush."""

import contextlib
import functools
import itertools
import json
import os
import random
import re
import signal
import subprocess
import threading

import pytest

from harness import GIMBAL, encode, key_in, load, pause_together, repeating, run_gimbal, wait_until

KEYS = 20_000
ELEMENTS = 20_000
NOWHERE = ("--servers", "127.0.0.1:1")


def transfer(cluster, *args):
    return run_gimbal(*args, "--servers", cluster["s1"].address, "--json")


def fill(run):
    run([("SET", f"k{i}", f"v{i}") for i in range(KEYS)])
    run([("SET", f"{{crowded}}{i}", i) for i in range(1000)])
    run([("SET", f"{{large}}{i}", str(i) * (1 << 20)) for i in range(3)])
    run([("HSET", "hash", "a", 1, "b", b"\0\xff"), ("SET", "expiring", 1, "PX", 3_600_000)])
    return KEYS + 1005


def assert_filled(cluster):
    client = cluster.client()
    assert client.pipeline([("GET", f"k{i}") for i in range(KEYS)]) == [f"v{i}" for i in range(KEYS)]
    assert client.pipeline([("GET", f"{{crowded}}{i}") for i in range(1000)]) == list(map(str, range(1000)))
    assert all(client.call("GET", f"{{large}}{i}") == str(i) * (1 << 20) for i in range(3))
    assert client.call("HGETALL", "hash") == ["a", "1", "b", "\0\xff"]
    assert 3_000_000 < client.call("PTTL", "expiring") <= 3_601_000 and client.call("PTTL", "k0") == -1


def fill_collections(run):
    for size, prefix in ((3, "small"), (ELEMENTS, "large")):
        for first in range(0, size, 1000):
            numbers = range(first, min(first + 1000, size))
            run([("HSET", f"{prefix}-hash", *(word for i in numbers for word in (f"f{i}", i))),
                 ("SADD", f"{prefix}-set", *numbers), ("RPUSH", f"{prefix}-list", *numbers),
                 ("ZADD", f"{prefix}-zset", *(word for i in numbers for word in (i / 10, i)))])
    run([("ZADD", "odd-scores", "-inf", "a", 5e-324, "b", 1.7976931348623157e308, "c", "inf", "d"),
         ("EXPIRE", "large-zset", 3600)])
    return 9


def assert_collections_filled(cluster):
    client = cluster.client()
    for size, prefix in ((3, "small"), (ELEMENTS, "large")):
        fields, scores = client.call("HGETALL", f"{prefix}-hash"), client.call("ZRANGE", f"{prefix}-zset", 0, -1, "WITHSCORES")
        assert dict(zip(fields[::2], fields[1::2])) == {f"f{i}": str(i) for i in range(size)}
        assert sorted(map(int, client.call("SMEMBERS", f"{prefix}-set"))) == list(range(size))
        assert client.call("LRANGE", f"{prefix}-list", 0, -1) == list(map(str, range(size)))
        assert list(map(float, scores)) == [number for i in range(size) for number in (i, i / 10)]
    scores = client.call("ZRANGE", "odd-scores", 0, -1, "WITHSCORES")[1::2]
    assert list(map(float, scores)) == [float("-inf"), 5e-324, 1.7976931348623157e308, float("inf")]
    assert 3000 < client.call("TTL", "large-zset") <= 3600 and client.call("TTL", "large-set") == -1


def despite_a_move_and_a_crash(cluster, *args, pace=("--max-rate", "1M")):
    command = [GIMBAL, *args, "--servers", cluster["s1"].address, *pace, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as running:
        cluster.admin("move", "0-9000", "--to", "s3")
        cluster["s2"].kill()
        output = running.communicate()[0]
    assert running.returncode == 0
    return json.loads(output)


def test_a_backup_goes_into_a_cluster_of_another_size_despite_faults(new_cluster, tmp_path):
    source, target, file = new_cluster(servers=5, threads=2), new_cluster(servers=4), tmp_path / "backup"
    count = fill(source.client().pipeline)
    source.client().call("SETV", "k0", "v0", "ONCE", 1, 1)
    assert despite_a_move_and_a_crash(source, "backup", file)["records"] == count
    assert despite_a_move_and_a_crash(target, "restore", file)["records"] == count
    assert_filled(target)

    target.client().call("SET", "k1", "newer")
    assert transfer(target, "restore", file, "--keep-existing").returncode == 0
    assert target.client().call("GET", "k1") == "newer"
    assert transfer(target, "restore", file).returncode == 0
    assert target.client().call("GET", "k1") == "v1"


def test_a_restore_after_a_loss_mends_only_the_lost_slots_and_keeps_later_writes(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3), tmp_path / "backup"
    client, keys = cluster.client(), [key_in(slot) for slot in (5, 6, 7, 900)]
    client.pipeline([("SET", key, "saved") for key in keys])
    assert transfer(cluster, "backup", file).returncode == 0
    client.pipeline([("DEL", keys[0]), ("SET", keys[1], "later"), ("DEL", keys[2]), ("DEL", keys[3])])
    assert transfer(cluster, "restore", "--slots", "0-6,900", file, "--keep-newer").returncode == 0
    assert client.pipeline([("GET", key) for key in keys]) == ["saved", "later", None, "saved"]


@pytest.mark.parametrize("order", [("older", "newer"), ("newer", "older")])
def test_separate_restores_keep_the_newest_in_either_order(new_cluster, tmp_path, order):
    cluster = new_cluster(servers=3, disks=False)
    client, keys = cluster.client(), ["{t}a", "{t}b", "{t}written", "{t}large"]
    for name in ("older", "newer"):
        client.pipeline([("SET", key, name) for key in keys[:3]])
        client.pipeline([("HSET", keys[3], field, name * 200) for field in range(2000)])
        assert transfer(cluster, "backup", tmp_path / name).returncode == 0
    assert client.call("DEL", *keys) == 4
    restore = ("restore", "--keep-newer", "--slots", "0-16383")
    assert transfer(cluster, *restore, tmp_path / order[0]).returncode == 0
    assert client.call("SET", keys[2], "later") == "OK"
    cluster.admin("move", "0-16383", "--to", "s2")
    assert transfer(cluster, *restore, tmp_path / order[1]).returncode == 0
    assert client.call("MGET", *keys[:3]) == ["newer", "newer", "later"]
    assert client.call("HMGET", keys[3], 0, 1999) == ["newer" * 200] * 2
    assert json.loads(transfer(cluster, "backup", tmp_path / "last").stdout)["records"] == 4


def test_a_backup_between_two_restores_does_not_undo_the_second(new_cluster, tmp_path):
    cluster = new_cluster(servers=3, disks=False)
    client, keys = cluster.client(), ["{t}string", "{t}small", "{t}large"]

    def values():
        return [client.call("GET", keys[0]), *(client.call("HGET", key, 1) for key in keys[1:])]

    def restore(*names):
        files = [tmp_path / name for name in names]
        assert transfer(cluster, "restore", "--keep-newer", "--slots", "0-16383", *files).returncode == 0

    for day in ("monday", "tuesday", "wednesday"):
        client.pipeline([("SET", keys[0], day * 100), ("HSET", keys[1], 1, day * 100)])
        client.pipeline([("HSET", keys[2], field, day * 100) for field in range(2000)])
        assert transfer(cluster, "backup", tmp_path / day).returncode == 0
    assert client.call("DEL", *keys) == 3
    restore("monday")
    assert transfer(cluster, "backup", tmp_path / "between").returncode == 0
    for day in ("tuesday", "wednesday"):
        restore(day)
        restore("between")
        assert values() == [day * 100] * 3
    restore("monday", "between", "tuesday")
    assert values() == ["wednesday" * 100] * 3
    assert transfer(cluster, "backup", tmp_path / "after").returncode == 0
    assert client.call("DEL", *keys) == 3
    restore("between")
    restore("after")
    assert values() == ["wednesday" * 100] * 3


def test_a_newer_file_does_not_shield_what_was_restored_with_it(new_cluster, tmp_path):
    cluster = new_cluster(servers=3, disks=False)
    client = cluster.client()
    for day, key in (("monday", "{t}a"), ("tuesday", "{t}a"), ("wednesday", "{t}b")):
        assert client.call("SET", key, day) == "OK"
        assert transfer(cluster, "backup", tmp_path / day).returncode == 0
        assert client.call("DEL", key) == 1
    for days in (["monday", "wednesday"], ["tuesday"]):
        files = [tmp_path / day for day in days]
        assert transfer(cluster, "restore", "--keep-newer", "--slots", "0-16383", *files).returncode == 0
    assert client.call("MGET", "{t}a", "{t}b") == ["tuesday", "wednesday"]


def test_a_backup_can_be_seeded_with_a_proxy(new_cluster, tmp_path):
    cluster = new_cluster(servers=4, disks=False)
    records = load(cluster.client(), (0, 16383), 100)
    proxy = cluster.add_proxy()
    result = run_gimbal("backup", tmp_path / "backup", "--servers", proxy.address, "--json")
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["records"] == len(records)


def test_accepting_a_loss_in_a_move_names_only_the_slots_that_had_not_arrived(new_cluster, tmp_path):
    cluster = new_cluster(servers=6, disks=False)
    # Slot 0 arrives at once, and the others would take minutes.
    cluster.client().pipeline([("SET", key_in(slot, f"k{i}"), "v" * 10_000) for slot in (1, 2, 3) for i in range(1000)])
    tablet = cluster.tablet(0)
    target = cluster.outsiders(tablet)[0]
    cluster.admin("move", "0-3", "--to", target, "--new-backups", "--max-rate", "50K", "--ownership-first", "--no-wait")
    owner = cluster.connect(target)
    wait_until(lambda: cluster.tablet(0)["owner"] == target and cluster.tablet(0)["started"], "the handover")
    wait_until(lambda: isinstance(owner.call("SLOTDUMP", key_in(0), 0), list), "slot 0 to arrive")
    donors = [cluster[name] for name in (tablet["owner"], *tablet["backups"])]
    pause_together(donors)
    for donor in donors:
        donor.kill()
    wait_until(lambda: all(str(owner.call("GET", key_in(slot, "absent"))).startswith("CLUSTERDOWN") for slot in (1, 2, 3))
               and cluster.tablet(0)["state"] == "unavailable", "the loss")
    result = cluster.admin("accept-loss", "0-3", "--salvage", tmp_path / "salvage")
    assert (result["slots"], result["lost"], result["unknown"]) == ([[0, 3]], [[1, 3]], [])
    assert result["intact"] == [[0, 0]]


def test_a_flush_too_large_for_one_request_ends_despite_faults(new_cluster):
    cluster = new_cluster(servers=5)
    cluster.admin("move", "0-16383", "--to", "s2")
    cluster.load_small_records(1_000_000)
    assert transfer(cluster, "flush").returncode == 2
    assert despite_a_move_and_a_crash(cluster, "flush", "--yes", pace=())["records"] > 990_000
    assert [cluster.connect(name).call("DBSIZE") for name in ("s1", "s3", "s4", "s5")] == [0] * 4


def test_a_damaged_backup_is_named_and_restores_nothing(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3), tmp_path / "backup"
    client = cluster.client()
    client.pipeline([("SET", f"k{i}", "saved") for i in range(100)])
    assert transfer(cluster, "backup", file).returncode == 0
    client.pipeline([("DEL", f"k{i}") for i in range(100)])

    sound = file.read_bytes()
    flipped = [sound[:at] + bytes([sound[at] ^ 4]) + sound[at + 1:] for at in range(0, len(sound), 397)]
    for damaged in (*flipped, sound[:-1], sound[:-33], sound + sound, b""):
        file.write_bytes(damaged)
        result = transfer(cluster, "restore", file)
        assert result.returncode == 1 and str(file) in result.stderr
    assert set(client.pipeline([("GET", f"k{i}") for i in range(100)])) == {None}


def test_every_transfer_keeps_to_its_rate_and_shows_progress(new_cluster, tmp_path):
    cluster, commands, backup = new_cluster(servers=3), tmp_path / "commands", tmp_path / "backup"
    commands.write_bytes(b"".join(encode("SET", f"k{i}", "v" * 1000) for i in range(12_000)))
    for args in (("import", "--file", commands), ("backup", backup), ("restore", backup)):
        result = transfer(cluster, *args, "--max-rate", "8M")
        assert json.loads(result.stdout)["seconds"] > 1
        assert re.search(r"\[#*\.+\] +\d\d?%", result.stderr), args


@pytest.mark.cpus(7)
def test_a_backup_outlasts_a_server_of_many_shards_that_goes_silent(new_cluster, tmp_path):
    cluster = new_cluster(servers=4, threads=6)
    count = fill(cluster.client().pipeline)
    cluster.admin("move", "0-16383", "--to", "s1")
    command = [GIMBAL, "backup", tmp_path / "backup", "--servers", cluster["s1"].address, "--max-rate", "1M", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as running:
        assert "%" in running.stderr.readline()
        cluster["s1"].pause()
        output, errors = running.communicate()
    assert running.returncode == 0, errors
    assert json.loads(output)["records"] == count


def test_a_backup_waits_for_a_slot_that_takes_long_to_arrive(new_cluster, tmp_path):
    cluster, keys = new_cluster(servers=4), [key_in(16383, str(i)) for i in range(2500)]
    cluster.client().pipeline([("SET", key, "v" * 1000) for key in keys])
    [target] = cluster.outsiders(cluster.tablet(16383))
    cluster.admin("move", "16383", "--to", target, "--max-rate", "100K", "--no-wait", "--ownership-first")
    wait_until(lambda: cluster.tablet(16383)["owner"] == target, "the handover")
    result = transfer(cluster, "backup", tmp_path / "backup")
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["records"] == len(keys)


def test_a_backup_replaces_no_pipe_or_device_and_is_restored_from_none(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    for result, complaint in ((run_gimbal("backup", tmp_path / "pipe", *NOWHERE), "not an ordinary file"),
                              (run_gimbal("restore", "/dev/stdin", *NOWHERE, input=""), "cannot be a pipe")):
        assert result.returncode == 1 and complaint in result.stderr


def test_a_backup_shares_its_file_with_no_other_backup_and_no_other_user(new_cluster, tmp_path):
    cluster, file, planted = new_cluster(servers=3), tmp_path / "backup", tmp_path / "planted"
    records = load(cluster.client(), (0, 16383), 4000, value_bytes=1000)
    planted.touch()
    os.link(planted, f"{file}.partial")
    command = [GIMBAL, "backup", file, "--servers", cluster["s1"].address, "--max-rate", "2M"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as first:
        assert "%" in first.stderr.readline()
        first.send_signal(signal.SIGSTOP)
        second = transfer(cluster, "backup", file)
        first.send_signal(signal.SIGCONT)
        errors = first.communicate()[1]
    assert (first.returncode, second.returncode) == (0, 0), errors + second.stderr
    assert planted.read_bytes() == b"" and file.stat().st_mode & 0o777 == 0o600
    assert json.loads(transfer(cluster, "restore", file).stdout)["records"] == len(records)


@contextlib.contextmanager
def writing(cluster, write):
    """Calls write(client) over and over, on a thread of its own. A crash may fail a call."""
    stop, calls = threading.Event(), []

    def work():
        client = cluster.client()
        while not stop.is_set():
            try:
                calls.append(write(client))
            except OSError:
                client = cluster.client()

    thread = threading.Thread(target=work)
    thread.start()
    try:
        wait_until(lambda: calls, "the first write")
        yield
    finally:
        stop.set()
        thread.join()


# Moves 7 between two strings, two fields and two scores, and renames a key, all in one step.
TRANSFER = """
for i, by in ipairs({-7, 7}) do
  redis.call('INCRBY', KEYS[2 + i], by)
  redis.call('HINCRBY', KEYS[1], ARGV[i], by)
  redis.call('ZINCRBY', KEYS[2], by, ARGV[i])
end
local from = redis.call('EXISTS', KEYS[5])
redis.call('RENAME', KEYS[6 - from], KEYS[5 + from])
"""


@pytest.mark.parametrize("fault", ["none", "move", "failover"])
def test_a_backup_splits_no_transaction(new_cluster, tmp_path, fault):
    cluster, file, count = new_cluster(servers=5, disks=False), tmp_path / "backup", 10_000
    cluster.admin("move", "0", "--to", "s2")
    client, fields, scores = cluster.client(), key_in(0, "fields"), key_in(0, "scores")
    accounts, names = [key_in(0, f"a{i}") for i in range(count)], [[key_in(0, f"{n}{i}") for n in "xy"] for i in range(count)]
    client.pipeline([command for i in range(count) for command in (
        ("SET", accounts[i], 100), ("HSET", fields, i, 100), ("ZADD", scores, 100, i), ("SET", names[i][0], "v" * 300))])

    def write(_):
        with cluster.connect(cluster.tablet(0)["owner"]) as owner:
            for _ in range(50):
                a, b = random.sample(range(count), 2)
                owner.call("EVAL", TRANSFER, 6, fields, scores, accounts[a], accounts[b], *names[a], a, b)

    command = [GIMBAL, "backup", file, "--servers", cluster["s1"].address, "--max-rate", "2M", "--json"]
    with writing(cluster, write), subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as running:
        assert "%" in running.stderr.readline()
        if fault == "move":
            cluster.admin("move", "0", "--to", cluster.outsiders(cluster.tablet(0))[0], "--ownership-first", "--max-rate", "4M")
        elif fault == "failover":
            cluster["s2"].kill()
        output, errors = running.communicate()
    assert running.returncode == 0, errors
    assert json.loads(output)["records"] == 2 * count + 2

    target = new_cluster(servers=3, disks=False)
    assert transfer(target, "restore", file).returncode == 0
    client = target.client()
    balances = client.pipeline([("GET", key) for key in accounts])
    assert sum(map(int, balances)) == 100 * count and set(balances) != {"100"}
    assert client.pipeline([("HGET", fields, i) for i in range(count)]) == balances
    assert client.pipeline([("ZSCORE", scores, i) for i in range(count)]) == balances
    assert client.pipeline([("EXISTS", *pair) for pair in names]) == [1] * count


def test_a_backup_of_a_slot_that_fills_its_servers_ends_under_heavy_writes_or_says_why(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, memory="64M", disks=False), tmp_path / "backup"
    keys = [key_in(0, str(i)) for i in range(5000)]

    def rewrite(client):
        return client.pipeline([("SET", key, "v" * 10_000) for key in keys])

    assert set(rewrite(cluster.client())) == {"OK"}
    with writing(cluster, rewrite):
        slow = transfer(cluster, "backup", file, "--max-rate", "100K")
        assert slow.returncode == 1 and "slot 0 is written faster" in slow.stderr
        assert not list(tmp_path.glob("backup*"))
        race = transfer(cluster, "backup", file)
        assert race.returncode == 0 or "slot 0 is written faster" in race.stderr

    owner, turns = cluster.connect(cluster.tablet(0)["owner"]), itertools.cycle(keys)

    def steps():
        return int(re.search(r"slotsnapshot:calls=(\d+)", owner.call("INFO", "commandstats"))[1])

    def keep_pace(client):
        """Every second step is of this slot. It scans 32 KB, and can take 1 MiB of old values."""
        wanted = steps() + 2
        client.pipeline([("SET", key, "v" * 10_000) for key in itertools.islice(turns, 90)])
        while steps() < wanted and not ended.is_set():
            pass

    ended = threading.Event()
    with repeating(functools.partial(keep_pace, cluster.client())):
        try:
            result = transfer(cluster, "backup", file)
        finally:
            ended.set()
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["records"] == len(keys)


def test_large_collections_are_restored_whole_and_newer_ones_are_kept(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "backup"
    client = cluster.client()
    count = fill_collections(client.pipeline)
    client.pipeline([("HEXPIRE", "large-hash", 3600, "FIELDS", 1, "f7"), ("SETBIT", "bits", 8_000_000, 1)])
    assert json.loads(transfer(cluster, "backup", file).stdout)["records"] == count + 1
    client.pipeline([("DEL", "large-hash"), ("SADD", "large-set", "later"), ("DEL", "large-zset"), ("DEL", "bits")])

    assert transfer(cluster, "restore", file, "--keep-newer", "--slots", "0-16383").returncode == 0
    assert client.call("SISMEMBER", "large-set", "later") == 1
    assert transfer(cluster, "restore", file).returncode == 0
    assert_collections_filled(cluster)
    assert [ttl // 100 for ttl in client.call("HTTL", "large-hash", "FIELDS", 2, "f7", "f8")] in ([35, -1], [36, -1])
    assert client.pipeline([("BITCOUNT", "bits"), ("STRLEN", "bits")]) == [1, 1_000_001]


@pytest.mark.parametrize("flag", ["--yes=false", "--yes=no", "--yes=0", "--yes="])
def test_a_flush_needs_a_yes_that_says_yes(flag):
    result = run_gimbal("flush", flag, *NOWHERE)
    assert result.returncode == 2 and "--yes" in result.stderr
