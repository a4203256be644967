"""RDB files that real servers wrote, and the one that gimbal export writes for them."""

from pathlib import Path

import pytest

from stored.redis_sample import COMMANDS, FIELD_EXPIRY, FOREIGN, KEYS, held_by
from test_transfer import transfer

SAMPLES = Path(__file__).parents[1] / "src/transfer/corpus/rdb"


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
