"""gimbal backup, restore and import."""

import json
import os
import re
import signal
import subprocess

import pytest

from harness import GIMBAL, encode, key_in, load, pause_together, run_gimbal, wait_until

KEYS = 20_000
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


def test_accepting_a_loss_in_a_move_names_only_the_slots_that_had_not_arrived(new_cluster):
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
    result = cluster.admin("accept-loss", "0-3")
    assert (result["slots"], result["lost"], result["unknown"]) == ([[0, 3]], [[1, 3]], [])
    assert result["maybe_torn"] == [[1, 3]]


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


def test_import_from_redis_says_what_it_left_out(new_cluster, new_redis):
    cluster, (address, source) = new_cluster(servers=3), new_redis()
    count = fill(source.pipeline)
    source.pipeline([("LPUSH", "list", 1), ("SET", "huge", "x" * (2 << 20))])
    result = transfer(cluster, "import", "--redis", address)
    assert result.returncode == 1 and "2 keys were left out" in result.stderr
    assert json.loads(result.stdout)["records"] == count
    assert_filled(cluster)


def test_a_slow_import_makes_no_key_live_longer(new_cluster, new_redis):
    cluster, (address, source) = new_cluster(servers=3), new_redis()
    keys, expiry = [f"k{i}" for i in range(150)], 4_000_000_000_000
    source.pipeline([("SET", key, "v" * 60_000, "PXAT", expiry) for key in keys])
    # The first 8 MiB take 4 s to store, while the answers about the other keys wait.
    assert transfer(cluster, "import", "--redis", address, "--max-rate", "2M").returncode == 0
    assert all(abs(at - expiry) < 2000 for at in cluster.client().pipeline([("PEXPIRETIME", key) for key in keys]))


@pytest.mark.parametrize("clustered, exit_code", [("no", 0), ("yes", 1)])
def test_import_does_not_take_one_node_for_a_whole_cluster(new_redis, clustered, exit_code):
    address, source = new_redis("--cluster-enabled", clustered)
    assert source.call("ACL", "SETUSER", "default", "-@all", "+@read", "+@connection") == "OK"
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == exit_code and ("CLUSTER SLOTS" in result.stderr) == bool(exit_code)


@pytest.mark.parametrize("rights", [["+@all"], ["-@all", "+@read", "+@connection"]], ids=["info", "select"])
def test_import_says_that_it_left_other_databases_out(new_redis, rights):
    address, source = new_redis()
    assert source.pipeline([("SELECT", 10), ("MSET", "a", 1, "b", 2), ("ACL", "SETUSER", "default", *rights)]) == ["OK"] * 3
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == 1 and "2 keys of other databases" in result.stderr


def test_import_passes_a_huge_hash_by_in_time(new_redis):
    address, source = new_redis()
    for start in range(0, 1_000_000, 200_000):
        source.call("EVAL", "for i = ARGV[1], ARGV[1] + 199999 do redis.call('HSET', 'huge', i, 'twenty bytes of text') end", 0, start)
    cpu_seconds = os.times().children_user
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == 1 and "huge" in result.stderr
    assert os.times().children_user - cpu_seconds < 4


@pytest.mark.parametrize("missing, denied, refusal", [
    ([], [], "a slot is migrating"),
    (["HELLO"], [], "a slot is migrating"),
    (["HELLO", "INFO"], [], "a slot is migrating"),
    (["HELLO"], ["-info", "-cluster|info"], "a slot is migrating"),
    (["HELLO"], ["-info", "-cluster"], "must allow"),
])
def test_import_refuses_a_cluster_that_is_migrating_a_slot(new_redis, missing, denied, refusal):
    renames = [word for command in missing for word in ("--rename-command", command, "")]
    (address, old), (new_address, new) = (new_redis("--cluster-enabled", "yes", "--cluster-config-file", name, *renames)
                                          for name in ("old.conf", "new.conf"))
    port, new_id = int(new_address.split(":")[1]), new.call("CLUSTER", "MYID")
    assert old.call("CLUSTER", "ADDSLOTSRANGE", 0, 16383) == old.call("CLUSTER", "MEET", "127.0.0.1", port, port + 1) == "OK"
    wait_until(lambda: old.call("CLUSTER", "SETSLOT", 7, "MIGRATING", new_id) == "OK", "the nodes to meet")
    assert old.call("ACL", "SETUSER", "default", *denied) == "OK"
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == 1 and refusal in result.stderr


def test_import_says_when_the_sources_slots_moved_under_its_scan(new_cluster):
    source, target = new_cluster(servers=3), new_cluster(servers=3)
    load(source.client(), (0, 16383), 12_000, value_bytes=1000)
    watcher = target.connect("s1")
    source.add_server()
    source.wait_for(lambda status: len(status["servers"]) == 4, "s4 to join")
    command = [GIMBAL, "import", "--redis", source["s1"].address, "--servers", target["s1"].address,
               "--max-rate", "4M"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as running:
        # It is then storing the first 8 MiB, and has no request at the source.
        wait_until(lambda: watcher.call("DBSIZE") > 0, "the first records")
        running.send_signal(signal.SIGSTOP)
        try:
            source.admin("move", "0-16383", "--to", "s4")
        finally:
            running.send_signal(signal.SIGCONT)
        errors = running.communicate()[1]
    assert running.returncode == 1, errors


def test_import_from_every_node_of_a_cluster(new_cluster):
    source, target = new_cluster(servers=4), new_cluster(servers=3)
    fill(source.client().pipeline)
    assert transfer(target, "import", "--redis", source["s1"].address).returncode == 0
    assert_filled(target)


def test_import_from_a_file_keeps_each_keys_order(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3), tmp_path / "commands"
    commands = []
    fill(commands.extend)
    file.write_bytes(b"SET n 1\nINCRBY n 4\n\nAPPEND n '0 '\n" + b"".join(encode(*c) for c in commands) + b"APPEND n !")
    assert transfer(cluster, "import", "--file", file).returncode == 0
    assert_filled(cluster)
    assert cluster.client().call("GET", "n") == "50 !"

    for bad, complaint in ((b"SET a 1\nFLUSHALL\n", "command 2"), (encode("SET", "a", "long")[:-4], "cut short")):
        file.write_bytes(bad)
        assert complaint in transfer(cluster, "import", "--file", file).stderr
