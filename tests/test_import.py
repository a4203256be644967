"""gimbal import. One that exits with 0 has copied everything, from the server that was meant."""

import json
import signal
import subprocess
import time

import pytest

from harness import GIMBAL, encode, load, run_gimbal, wait_until
from test_transfer import (
    NOWHERE,
    assert_collections_filled,
    assert_filled,
    fill,
    fill_collections,
    transfer,
)


def test_import_from_redis_says_what_it_left_out(new_cluster, new_redis):
    cluster, (address, source) = new_cluster(servers=3), new_redis()
    count = fill(source.pipeline)
    count += fill_collections(source.pipeline)
    source.pipeline(
        [
            ("LPUSH", "list", 1, "x" * (2 << 20)),
            ("SET", "huge", "x" * (2 << 20)),
            ("XADD", "stream", "*", "f", 1),
            ("SADD", "long-name", *range(3000), "x" * 70_000),
        ]
    )
    result = transfer(cluster, "import", "--redis", address)
    assert result.returncode == 1 and "4 keys were left out" in result.stderr
    assert all(f"'{key}' is" in result.stderr for key in ("list", "huge", "stream", "long-name"))
    assert json.loads(result.stdout)["records"] == count
    assert_filled(cluster)
    assert_collections_filled(cluster)
    assert cluster.client().call("EXISTS", "long-name") == 0


def test_import_carries_the_expiry_of_fields(new_cluster):
    # Debian's Redis is too old to have it.
    source, target = new_cluster(servers=3, disks=False), new_cluster(servers=3, disks=False)
    fill_collections(source.client().pipeline)
    keys, expiry = ("small-hash", "large-hash"), 4_000_000_000_000
    source.client().pipeline([("HPEXPIREAT", key, expiry, "FIELDS", 1, "f1") for key in keys])
    assert transfer(target, "import", "--redis", source["s1"].address).returncode == 0
    assert_collections_filled(target)
    for at, never in target.client().pipeline(
        [("HPEXPIRETIME", key, "FIELDS", 2, "f1", "f2") for key in keys]
    ):
        assert expiry - 2000 < at < expiry + 10 and never == -1


def announcing(new_redis, port, *flags):
    """A Redis Cluster of one node, which says that it is at that port."""
    address, source = new_redis(
        "--cluster-enabled",
        "yes",
        "--cluster-config-file",
        f"{port}.conf",
        "--cluster-announce-ip",
        "127.0.0.1",
        "--cluster-announce-port",
        port,
        *flags,
    )
    assert source.call("CLUSTER", "ADDSLOTSRANGE", 0, 16383) == "OK"
    wait_until(lambda: source.call("SET", "k", "new") == "OK", "the cluster to be up")
    return address, source


def test_import_reads_its_source_whatever_address_that_announces(new_cluster, new_redis):
    cluster = new_cluster(servers=3)
    address, _ = announcing(new_redis, cluster["s1"].port)
    cluster.client().call("SET", "k", "old")
    assert transfer(cluster, "import", "--redis", address).returncode == 0
    assert cluster.client().call("GET", "k") == "new"


def test_import_refuses_another_server_at_the_address_of_a_node(new_cluster, new_redis):
    cluster = new_cluster(servers=3)
    address, owner = announcing(new_redis, cluster["s1"].port)
    seed_address, seed = new_redis("--cluster-enabled", "yes")
    port = int(address.split(":")[1])
    assert seed.call("CLUSTER", "MEET", "127.0.0.1", port, port + 1) == "OK"
    wait_until(
        lambda: any(node[1] == cluster["s1"].port for _, _, node in seed.call("CLUSTER", "SLOTS")),
        "the nodes to meet",
    )
    result = transfer(cluster, "import", "--redis", seed_address)
    assert result.returncode == 1 and "another server answers there" in result.stderr


def test_import_refuses_its_own_target_as_a_source(new_cluster):
    cluster = new_cluster(servers=3)
    result = transfer(cluster, "import", "--redis", cluster["s2"].address)
    assert result.returncode == 1 and "the cluster that is to be filled" in result.stderr


def test_import_refuses_a_cluster_with_slots_that_nobody_owns(new_redis):
    address, source = new_redis("--cluster-enabled", "yes", "--cluster-require-full-coverage", "no")
    assert source.call("CLUSTER", "ADDSLOTSRANGE", 0, 16000) == "OK"
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == 1 and "no owner for 383 slots" in result.stderr


def test_import_takes_a_replica_only_while_it_follows_its_primary(new_redis):
    (primary_address, primary), (address, replica) = (
        new_redis("--repl-diskless-sync-delay", 0),
        new_redis(),
    )
    assert replica.call("REPLICAOF", *primary_address.split(":")) == "OK"
    wait_until(
        lambda: "master_link_status:up" in replica.call("INFO", "replication"),
        "the replica to follow",
    )
    assert run_gimbal("import", "--redis", address, *NOWHERE).returncode == 0
    primary.send("SHUTDOWN")
    wait_until(
        lambda: "master_link_status:down" in replica.call("INFO", "replication"),
        "the replica to notice",
    )
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == 1 and "is a replica" in result.stderr


@pytest.mark.parametrize(
    "clustered, missing, refusal",
    [
        ("yes", ["HELLO", "CLUSTER", "INFO"], "one node of a cluster"),
        ("no", ["HELLO", "CLUSTER", "INFO"], ""),
        ("no", ["HELLO", "EXISTS"], "whether it is a cluster"),
        ("no", ["INFO", "SELECT"], "other databases"),
        ("no", ["SCAN"], "cannot be scanned"),
    ],
)
def test_import_refuses_a_source_that_lacks_the_commands_to_show_everything(
    new_redis, clustered, missing, refusal
):
    renames = [word for command in missing for word in ("--rename-command", command, "")]
    address, _ = new_redis("--cluster-enabled", clustered, *renames)
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == bool(refusal) and refusal in result.stderr


def test_a_slow_import_makes_no_key_live_longer(new_cluster, new_redis):
    cluster, (address, source) = new_cluster(servers=3), new_redis()
    keys, expiry = [f"k{i}" for i in range(150)], 4_000_000_000_000
    source.pipeline([("SET", key, "v" * 60_000, "PXAT", expiry) for key in keys])
    # The first 8 MiB take 4 s to store, while the answers about the other keys wait.
    assert transfer(cluster, "import", "--redis", address, "--max-rate", "2M").returncode == 0
    assert all(
        abs(at - expiry) < 2000
        for at in cluster.client().pipeline([("PEXPIRETIME", key) for key in keys])
    )


@pytest.mark.parametrize("clustered, exit_code", [("no", 0), ("yes", 1)])
def test_import_does_not_take_one_node_for_a_whole_cluster(new_redis, clustered, exit_code):
    address, source = new_redis("--cluster-enabled", clustered)
    assert source.call("ACL", "SETUSER", "default", "-@all", "+@read", "+@connection") == "OK"
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == exit_code and ("CLUSTER SLOTS" in result.stderr) == bool(exit_code)


@pytest.mark.parametrize(
    "rights", [["+@all"], ["-@all", "+@read", "+@connection"]], ids=["info", "select"]
)
def test_import_says_that_it_left_other_databases_out(new_redis, rights):
    address, source = new_redis()
    assert (
        source.pipeline(
            [("SELECT", 10), ("MSET", "a", 1, "b", 2), ("ACL", "SETUSER", "default", *rights)]
        )
        == ["OK"] * 3
    )
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == 1 and "2 keys of other databases" in result.stderr


def test_import_reads_a_huge_hash_a_page_at_a_time(new_cluster, new_redis):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis()
    source.call(
        "EVAL", "for i = 1, 200000 do redis.call('HSET', 'huge', i, 'twenty bytes of text') end", 0
    )
    assert transfer(cluster, "import", "--redis", address).returncode == 0
    assert cluster.client().pipeline([("HLEN", "huge"), ("HGET", "huge", 777)]) == [
        200_000,
        "twenty bytes of text",
    ]
    assert "cmdstat_hgetall" not in source.call("INFO", "commandstats")


@pytest.mark.parametrize(
    "missing, denied, refusal",
    [
        ([], [], "a slot is migrating"),
        (["HELLO"], [], "a slot is migrating"),
        (["HELLO", "INFO"], [], "a slot is migrating"),
        (["HELLO"], ["-info", "-cluster|info"], "a slot is migrating"),
        (["HELLO"], ["-info", "-cluster"], "must allow"),
    ],
)
def test_import_refuses_a_cluster_that_is_migrating_a_slot(new_redis, missing, denied, refusal):
    renames = [word for command in missing for word in ("--rename-command", command, "")]
    (address, old), (new_address, new) = (
        new_redis("--cluster-enabled", "yes", "--cluster-config-file", name, *renames)
        for name in ("old.conf", "new.conf")
    )
    port, new_id = int(new_address.split(":")[1]), new.call("CLUSTER", "MYID")
    assert (
        old.call("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
        == old.call("CLUSTER", "MEET", "127.0.0.1", port, port + 1)
        == "OK"
    )
    wait_until(
        lambda: old.call("CLUSTER", "SETSLOT", 7, "MIGRATING", new_id) == "OK", "the nodes to meet"
    )
    assert old.call("ACL", "SETUSER", "default", *denied) == "OK"
    result = run_gimbal("import", "--redis", address, *NOWHERE)
    assert result.returncode == 1 and refusal in result.stderr


def test_import_says_when_the_sources_slots_moved_under_its_scan(new_cluster):
    source, target = new_cluster(servers=3), new_cluster(servers=3)
    load(source.client(), (0, 16383), 12_000, value_bytes=1000)
    watcher = target.connect("s1")
    source.add_server()
    source.wait_for(lambda status: len(status["servers"]) == 4, "s4 to join")
    command = [
        GIMBAL,
        "import",
        "--redis",
        source["s1"].address,
        "--servers",
        target["s1"].address,
        "--max-rate",
        "4M",
    ]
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
    file.write_bytes(
        b"SET n 1\nINCRBY n 4\n\nAPPEND n '0 '\n"
        + b"".join(encode(*c) for c in commands)
        + b"APPEND n !\n"
    )
    assert transfer(cluster, "import", "--file", file).returncode == 0
    assert_filled(cluster)
    assert cluster.client().call("GET", "n") == "50 !"

    for bad, complaint in (
        (b"SET a 1\nFLUSHALL\n", "command 2"),
        (encode("SET", "a", "long")[:-4], "cut short"),
    ):
        file.write_bytes(bad)
        assert complaint in transfer(cluster, "import", "--file", file).stderr


def test_import_refuses_a_last_line_that_was_cut_short(new_cluster, tmp_path):
    cluster, file, text = new_cluster(servers=3), tmp_path / "commands", "SET a whole\nSET b ha"
    file.write_text(text)
    result = transfer(cluster, "import", "--file", file)
    assert result.returncode == 1 and "cut short" in result.stderr
    assert cluster.client().call("GET", "a") is None
    result = run_gimbal(
        "import", "--file", "/dev/stdin", "--servers", cluster["s1"].address, input=text
    )
    assert result.returncode == 1 and "cut short" in result.stderr
    assert cluster.client().call("GET", "b") is None


def test_import_reads_a_file_as_editors_save_it_or_says_why_not(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3), tmp_path / "commands"
    file.write_bytes("SET a 1\r\n\r\nSET b 2 \r\n  ".encode("utf-8-sig"))
    assert transfer(cluster, "import", "--file", file).returncode == 0
    assert cluster.client().pipeline([("GET", "a"), ("GET", "b")]) == ["1", "2"]
    for bad, complaint in (
        ("SET a 1\n".encode("utf-16"), "UTF-16"),
        (b"SET a 1\rSET b 2\r", "CR alone"),
        (b"", "is empty"),
        (b"REDIS0014\xfa\x09redis-ver", "an RDB file"),
        (b"VALKEY080\xfa\x0avalkey-ver", "an RDB file"),
        (b"EVAL 'return 1' 0\n", "no write"),
        (b"HSET a f v\n", "WRONGTYPE"),
    ):
        file.write_bytes(bad)
        result = transfer(cluster, "import", "--file", file)
        assert result.returncode == 1 and complaint in result.stderr


def test_import_keeps_the_order_of_a_small_hashs_fields(new_cluster, new_redis):
    cluster, (address, source) = new_cluster(servers=3, disks=False), new_redis()
    fields = ["name", "city", "born", "died"]
    source.call("HSET", "user", *(word for field in fields for word in (field, 1)))
    assert transfer(cluster, "import", "--redis", address).returncode == 0
    assert cluster.client().call("HKEYS", "user") == fields


def test_a_failed_import_has_run_all_earlier_commands_and_no_later_deletion(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "commands"
    cluster.client().pipeline([("SET", "old", "the only copy"), ("SET", "new", "a string")])
    file.write_text("RPUSH log 1\n" * 100 + "HSET new value copy\nRPUSH log 2\nDEL old\n")
    result = transfer(cluster, "import", "--file", file)
    assert cluster.client().pipeline([("LLEN", "log"), ("GET", "old")]) == [100, "the only copy"]
    assert result.returncode == 1 and result.stderr.endswith("All before command 101 have run\n")


def test_a_failed_import_has_run_just_the_deletions_before_the_failure(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "commands"
    client, numbers = cluster.client(), range(1000)
    client.pipeline([("SET", f"old:{i}", i) for i in numbers] + [("SET", "new:700", "a string")])
    file.write_text("".join(f"HSET new:{i} value {i}\nDEL old:{i}\n" for i in numbers))
    result = transfer(cluster, "import", "--file", file)
    assert client.pipeline([("EXISTS", f"old:{i}") for i in numbers]) == [0] * 700 + [1] * 300
    assert result.returncode == 1 and "All before command 1401 have run" in result.stderr


def test_a_deletion_that_waits_in_an_import_keeps_its_place_in_its_slot(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "commands"
    file.write_text("RPUSH log 1\nSET a 1\nDEL log\nSET b 1\nRPUSH log 2\nDEL a\n")
    assert transfer(cluster, "import", "--file", file).returncode == 0
    assert cluster.client().pipeline([("LRANGE", "log", 0, -1), ("GET", "a")]) == [["2"], None]


def test_an_import_runs_no_write_after_a_command_that_fails(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "commands"
    cluster.client().call("SET", "text", "a string")
    for failing in (
        "HSET text f v",
        "INCR text",
        "SET k v EX 0",
        "ZADD z nan m",
        "HSET h f v odd",
        "SADD s m\nRPUSH s e",
        "SET {t}a v\nRENAME {t}a {t}b\nHSET {t}b f v",
    ):
        file.write_text(f"{failing}\nSET later x\n")
        assert transfer(cluster, "import", "--file", file).returncode == 1
        assert cluster.client().call("GET", "later") is None, failing


def test_a_command_under_its_own_name_keeps_its_place_in_an_import(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "commands"
    born = int(time.time() * 1000)
    file.write_text(
        "SET k first\nSET k second\nSET k third\n"
        f"ONCE 1 1@{born} 0 EVAL \"redis.call('set', KEYS[1], 'last')\" 1 k\n"
        "SET {b}from first\nSET {b}from second\nSET {b}from last\n"
        f"ONCE 1 2@{born} 0 BITOP OR {{b}}to {{b}}from\n"
    )
    assert transfer(cluster, "import", "--file", file).returncode == 0
    assert [cluster.client().call("GET", key) for key in ("k", "{b}to")] == ["last"] * 2


def test_an_import_runs_no_write_after_one_that_costs_too_much(new_cluster, tmp_path):
    cluster, file, size = new_cluster(servers=3, disks=False), tmp_path / "commands", 400_000
    client = cluster.client()
    for at in range(0, size, 5000):
        scored = (word for i in range(at, at + 5000) for word in (i, f"member{i}"))
        assert client.call("ZADD", "z", *scored) == 5000
    rescored = (word for i in range(0, size, 13) for word in (str(i * 7919 % size), f"member{i}"))
    words = ["ZADD", "z", *rescored]
    costly = f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
    file.write_text(costly + "".join(f"SET later{i} 1\n" for i in range(50)))
    result = transfer(cluster, "import", "--file", file)
    assert result.returncode == 1 and "would take too long" in result.stderr
    assert client.pipeline([("GET", f"later{i}") for i in range(50)]) == [None] * 50


def test_only_spaces_and_tabs_end_a_word_in_an_import(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "commands"
    file.write_text("RPUSH list one\vtwo\tpage\f \vlast\r\n")
    assert transfer(cluster, "import", "--file", file).returncode == 0
    assert cluster.client().call("LRANGE", "list", 0, -1) == ["one\vtwo", "page\f", "last"]
