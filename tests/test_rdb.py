"""RDB files that real servers wrote, and the one that gimbal export writes for them."""

import json
import random
import subprocess
from pathlib import Path

import pytest

from harness import GIMBAL, Connection
from stored.redis_sample import COMMANDS, FIELD_EXPIRY, FOREIGN, KEYS, held_by
from test_transfer import transfer

SAMPLES = Path(__file__).parents[1] / "src/transfer/corpus/import_file"
OTHERS = Path(__file__).parents[1] / "build/others"
READS = {
    "string": ["GET"],
    "hash": ["HGETALL"],
    "list": ["LRANGE", 0, -1],
    "set": ["SMEMBERS"],
    "zset": ["ZRANGE", 0, -1, "WITHSCORES"],
}


def everything_in(store):
    """Each key's type, value and expiry, of a Redis or of a cluster."""
    is_redis, keys = isinstance(store, Connection), set()
    owners = [] if is_redis else {tablet["owner"] for tablet in store.status()["tablets"]}
    for node in [store] if is_redis else map(store.connect, owners):
        cursor = 0
        while cursor != "0":
            cursor, some = node.call("SCAN", cursor, "COUNT", 1000)
            keys.update(some)
    run, keys = (store if is_redis else store.client("s2")).pipeline, list(keys)
    kinds = run([("TYPE", key) for key in keys])
    values = run([(READS[kind][0], key, *READS[kind][1:]) for key, kind in zip(keys, kinds)])
    ordered = {
        "hash": lambda words: sorted(zip(words[::2], words[1::2])),
        "set": sorted,
        "zset": lambda words: list(zip(words[::2], map(float, words[1::2]))),
    }
    values = [
        ordered[kind](value) if kind in ordered else value for kind, value in zip(kinds, values)
    ]
    return dict(zip(keys, zip(kinds, values, run([("PEXPIRETIME", key) for key in keys]))))


def through_a_move_and_a_crash(cluster, *args, victim="s1"):
    """Runs a tool, whose only seed is given slots and then killed while the tool is at work."""
    command = [
        GIMBAL,
        *args,
        "--servers",
        cluster[victim].address,
        "--json",
        "--threads",
        "3",
        "--max-rate",
        "400K",
    ]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as tool:
        while " 0 records" in (line := tool.stderr.readline()):
            pass
        assert "%" in line, line
        cluster.admin("move", "0-5000", "--to", victim, "--no-wait")
        cluster.wait_for(
            lambda status: status["tablets"][0]["owner"] == victim, "the move to begin"
        )
        assert tool.poll() is None
        cluster[victim].kill()
        output, errors = tool.communicate()
    assert tool.returncode == 0, errors
    cluster.wait_for(lambda status: status["healthy"], "the repair")
    return json.loads(output)


def sample_in(server, field_expiry=False):
    return {key: held_by(server, key, field_expiry) for key in KEYS}


def test_files_of_other_versions(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    client = cluster.client()
    for name, field_expiry, foreign in [
        ("redis-6.2", [], ["stream"]),
        ("redis-7.4-cluster", FIELD_EXPIRY, ["stream"]),
        ("redis-8.8", FIELD_EXPIRY, ["stream", "vectors", "array"]),
        ("valkey-9.1", FIELD_EXPIRY, ["stream"]),
    ]:
        client.pipeline([("DEL", key) for key in KEYS] + COMMANDS + field_expiry)
        expected = sample_in(client, field_expiry=True)
        client.pipeline([("SET", key, "old") for key in KEYS])
        result = transfer(cluster, "import", "--file", SAMPLES / f"{name}.rdb")
        assert result.returncode == 1 and f"{len(foreign)} keys were left out" in result.stderr
        assert all(f"'{key}' is" in result.stderr for key in foreign)
        assert ("1 keys of other databases" in result.stderr) == ("cluster" not in name)
        assert sample_in(client, field_expiry=True) == expected, name


@pytest.mark.parametrize("plain", [False, True])
def test_a_file_goes_in_and_redis_starts_from_the_export(new_cluster, new_redis, tmp_path, plain):
    cluster = new_cluster(servers=3, disks=False)
    _, source = new_redis(*["--rdbcompression", "no", "--rdbchecksum", "no"] * plain)
    source.pipeline([*COMMANDS, ("SAVE",)])
    assert transfer(cluster, "import", "--file", tmp_path / "dump.rdb").returncode == 0
    assert sample_in(cluster.client()) == sample_in(source)

    for server in (source, cluster.client()):
        server.pipeline([("SETBIT", "bits", bit, 1) for bit in range(0, 2_000_000, 4001)])
        server.call("PFADD", "sketch", *range(5000))
    assert transfer(cluster, "export", tmp_path / "back.rdb").returncode == 0
    _, back = new_redis("--dbfilename", "back.rdb")
    assert sample_in(back) == sample_in(source) and back.call("DBSIZE") == source.call("DBSIZE")
    assert back.call("GET", "bits") == source.call("GET", "bits")
    assert back.call("PFCOUNT", "sketch") == source.call("PFCOUNT", "sketch")


def test_an_export_keeps_the_expiry_of_fields(new_cluster, tmp_path):
    cluster = new_cluster(servers=3, disks=False)
    client, halves = cluster.client(), {s: tmp_path / f"{s}.rdb" for s in ("0-8000", "8001-16383")}
    client.pipeline(COMMANDS + FIELD_EXPIRY)
    expected = sample_in(client, field_expiry=True)
    for flags, header in [([], b"REDIS0012"), (["--for-valkey"], b"VALKEY080")]:
        for slots, file in halves.items():
            assert transfer(cluster, "export", file, "--slots", slots, *flags).returncode == 0
        assert header in [file.read_bytes()[:9] for file in halves.values()]
        assert sum(file.read_bytes().count(b"the key is empty") for file in halves.values()) == 1
        client.pipeline([("DEL", key) for key in KEYS])
        for file in halves.values():
            assert transfer(cluster, "import", "--file", file).returncode == 0
        assert sample_in(client, field_expiry=True) == expected


def test_what_gimbal_cannot_hold_is_named(new_cluster, new_redis, tmp_path):
    cluster, (_, source) = new_cluster(servers=3, disks=False), new_redis()
    library = "#!lua name=helpers\nredis.register_function('f', function() end)"
    source.pipeline([*FOREIGN, ("SET", "huge", "x" * (2 << 20)), ("SET", "k" * 70_000, 1)])
    source.pipeline([("SADD", "wide", "x" * 70_000), ("FUNCTION", "LOAD", library)])
    source.pipeline([("SET", "fine", 1), ("SAVE",)])
    result = transfer(cluster, "import", "--file", tmp_path / "dump.rdb")
    assert result.returncode == 1
    for words in ("'stream'", "'huge'", "'kkk", "'wide'", "name=helpers", "other databases"):
        assert words in result.stderr
    assert cluster.client().call("GET", "fine") == "1"


def test_a_bad_file_names_the_place_and_loads_nothing(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "bad.rdb"
    good = (SAMPLES / "valkey-9.1.rdb").read_bytes()
    for bad, words in [
        (good[:-3], "cut short"),
        (good[: good.index(b"large-set") + 100], "in the key 'large-set'"),
        (good.replace(b"the key is empty", b"the key is EMPTY"), "checksum"),
        (good.replace(b"\0\7string3", b"\x63\7string3"), "unknown type"),
    ]:
        file.write_bytes(bad)
        result = transfer(cluster, "import", "--file", file)
        assert result.returncode == 1 and "byte " in result.stderr and words in result.stderr
    assert not any(cluster.client().pipeline([("EXISTS", key) for key in KEYS]))


@pytest.mark.parametrize(
    "program, flags",
    [("peers/bin/redis-server", []), ("valkey/bin/valkey-server", ["--for-valkey"])],
)
def test_every_key_goes_in_and_back_through_moves_and_crashes(
    new_cluster, new_redis, tmp_path, program, flags
):
    if not (OTHERS / program).exists():
        pytest.skip("tests/open/prepare.sh installs it")
    cluster, (_, source) = new_cluster(servers=5, disks=False), new_redis(program=OTHERS / program)
    draw = random.Random(3)
    source.pipeline(
        COMMANDS
        + FIELD_EXPIRY
        + [("SADD", "parts", *range(5000))]
        + [
            draw.choice(
                [
                    ("SET", f"k{i}", draw.randbytes(200)),
                    ("SET", f"k{i}", i, "PXAT", 2**42 + i),
                    ("HSET", f"k{i}", "a", i, "b", draw.randbytes(100)),
                    ("RPUSH", f"k{i}", i, "b"),
                    ("SADD", f"k{i}", i, "b"),
                    ("ZADD", f"k{i}", i / 8, "a"),
                ]
            )
            for i in range(12_000)
        ]
        + [("SAVE",)]
    )
    expected, sample = everything_in(source), sample_in(source, field_expiry=True)
    through_a_move_and_a_crash(cluster, "import", "--file", tmp_path / "dump.rdb")
    assert everything_in(cluster) == expected
    through_a_move_and_a_crash(cluster, "export", tmp_path / "back.rdb", *flags, victim="s3")
    _, back = new_redis("--dbfilename", "back.rdb", program=OTHERS / program)
    assert everything_in(back) == expected and sample_in(back, field_expiry=True) == sample

    client = cluster.client("s2")
    for key in KEYS:
        for origin, target, words in (
            (source, client, []),
            (client, back, ["VALKEY"] if flags else []),
        ):
            payload, deadline = origin.call("DUMP", key, *words).encode("latin-1"), origin.call(
                "PEXPIRETIME", key
            )
            assert (
                target.call("RESTORE", key, max(deadline, 0), payload, "ABSTTL", "REPLACE") == "OK"
            )
    assert sample_in(back, field_expiry=True) == sample
