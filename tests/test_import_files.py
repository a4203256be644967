"""gimbal import --file: CSV, JSON Lines, commands and append-only files."""

import json
import pathlib
import subprocess
import time

import pytest

from harness import GIMBAL, encode, run_gimbal, wait_until
from test_transfer import (
    NOWHERE,
    assert_collections_filled,
    assert_filled,
    fill,
    fill_collections,
    transfer,
)

CLEAN = 'id,name,code\nu1,"Ann, ""A""",007\nu2,"two\nlines",1.10\nu3, padded ,\n'
ROWS = {
    "u1": ["name", 'Ann, "A"', "code", "007"],
    "u2": ["name", "two\nlines", "code", "1.10"],
    "u3": ["name", " padded ", "code", ""],
}


def load(cluster, file, content, *flags):
    file.write_bytes(content if isinstance(content, bytes) else content.encode())
    result = transfer(cluster, "import", "--file", file, *flags)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)["records"]


def resp(*lines):
    return b"".join(encode(*line.split()) for line in lines)


def test_rows_become_hashes_however_the_file_was_saved(new_cluster, tmp_path):
    cluster = new_cluster(servers=3, disks=False)
    client = cluster.client()
    semicolons = (
        'id;name;code;;\r\nu1;"Ann, ""A""";007;;\r\nu2;"two\nlines";1.10;;\r\n'
        "u3; padded ;;;\r\n;;;;\r\n"
    )
    for name, text in {
        "clean.csv": CLEAN,
        "EXCEL.CSV": "\ufeff" + semicolons + "\r\n",
        "hinted.csv": "sep=;\r\n" + semicolons,
        "tabs.tsv": semicolons.replace(";", "\t"),
        "spaced.csv": 'id, name , code\nu1, "Ann, ""A""", 007\nu2, "two\nlines", 1.10\n'
        'u3, " padded ", \n',
        "unended.csv": CLEAN[:-1],
        "rows.JSONL": '\ufeff{"id":"u1","name":"Ann, \\"A\\"","code":"007"}\r\n\n'
        '{"name":"two\\nlines", "code": 1.10 , "id":"u2"}\n'
        '{"id":"u3","name":" padded ","code":"","x":null}',
    }.items():
        assert load(cluster, tmp_path / name, text, "--key-prefix", name) == 3
        assert {key: client.call("HGETALL", name + key) for key in ROWS} == ROWS, name

    load(
        cluster,
        tmp_path / "a.jsonl",
        '{"id":12,"n":123456789012345678901234567890,"z":-0,"t":true,"l":[1.0, {"a":"]"}] }\n',
    )
    assert client.call("HVALS", "12") == [
        "123456789012345678901234567890",
        "-0",
        "true",
        '[1.0, {"a":"]"}]',
    ]
    load(
        cluster,
        tmp_path / "a.csv",
        "x,k1\ry,k2\r",
        "--columns",
        "v,k",
        "--key",
        "k",
        "--value",
        "v",
    )
    assert client.pipeline([("GET", "k1"), ("GET", "k2")]) == ["x", "y"]
    columns = [f"c{i}" for i in range(3000)]
    piped = run_gimbal(
        "import",
        "--file",
        "-",
        "--format",
        "csv",
        "--servers",
        cluster["s1"].address,
        input=",".join(["id", *columns]) + "\nwide" + ("," + "v" * 6000) * len(columns),
    )
    assert piped.returncode == 0, piped.stderr
    assert client.pipeline([("HLEN", "wide"), ("HGET", "wide", "c2999")]) == [3000, "v" * 6000]


BAD_FILES = [
    ("a.csv", b'id,a\nk,"1\n2"\n\nk2,1,2\n', "line 5: it has 3 columns"),
    ("a.csv", b"id,a,b\nk,1,2\nk2,1", "line 3: it has 2 columns"),
    ("a.csv", b'id,a\nk,1\nk2,"1\nk3,1\n', "line 3: a quote is never closed"),
    ("a.csv", b'id,a\nk,"1"2\n', "line 2: a quote is out of place"),
    ("a.csv", b"id,a\n,1\n", "line 2: it has no 'id'"),
    ("a.csv", b"id,a,a\nk,1,2\n", "'a' twice"),
    ("a.csv", b"Our users,,\nid,a,b\nk,1,2\n", "title"),
    ("a.csv", b"id,a;b\nk,1;2\n", "--delimiter"),
    ("a.csv", "id,a\nk,1\n".encode("utf-16"), "UTF-16"),
    ("a.csv", "id,a\nk,1\n".encode("utf-16-le"), "UTF-16"),
    ("a.csv", "id,a\nk,\xe9\n".encode("cp1252"), "line 2: it is not text in UTF-8"),
    ("a.csv", b"id,a\nk," + b"v" * (2 << 20), "line 2: 'a' is too large"),
    ("a.jsonl", b'{"id":1,"a":1}\n{"id":2,"a":', "line 2: it is not a whole"),
    ("a.jsonl", b'{"id":1,"a":[01]}\n', "line 1: it is not a whole"),
    ("a.jsonl", b'{"id":1,"a":nul}\n', "line 1: it is not a whole"),
    (
        "a.jsonl",
        b'{"id":1,"a":' + b"[" * 99_999 + b"]" * 99_999 + b"}",
        "line 1: it is not a whole",
    ),
    ("a.jsonl", b'{"id":1,"a":1}{"id":2,"a":1}\n', "line 1: it goes on"),
    ("a.jsonl", b'{"id":1,"a":1}\n{"b":2,"a":1}\n', "line 2: it has no 'id'"),
    ("a.json", b'[{"id":1,"a":1}]', "jq"),
    ("a.txt", b"SET a 1\n\nSET b 1 EX soon\n", "line 3 (command 2): ERR value is not an integer"),
    ("a.txt", b"SET a 1\nHSET a f v\n", "line 2 (command 2): WRONGTYPE"),
    ("a.txt", b"SET a 1\nRENAME a b\n", "not in one slot"),
    ("a.txt", b"id,a\nk,1\n", "--format"),
    ("a.aof", resp("SET a 1", "MULTI", "SET b 1"), "line 8 (command 2): this MULTI has no EXEC"),
    ("a.manifest", b"file gone.aof seq 1 type i\n", "gone.aof: No such file"),
]


@pytest.mark.parametrize("name, content, complaint", BAD_FILES, ids=range(len(BAD_FILES)))
def test_a_bad_file_names_the_cause_before_any_server_is_asked(tmp_path, name, content, complaint):
    (tmp_path / name).write_bytes(content)
    result = run_gimbal("import", "--file", tmp_path / name, *NOWHERE)
    assert (
        result.returncode == 1
        and complaint in result.stderr
        and "Nothing was imported" in result.stderr
    )


def test_commands_run_in_order_on_the_keys_that_the_cluster_has(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "commands"
    client = cluster.client()
    client.pipeline(
        [
            ("HSET", "h", "old", 1),
            ("SET", "x", 1),
            ("SET", "{r}1", 1),
            ("SET", "big", "v" * 900_000),
        ]
    )
    load(
        cluster,
        file,
        "SELECT 0\nPING\n"
        + "".join(f"RPUSH l {i}\n" for i in range(5000))
        + "HSET h new 2\nMSET a 1 b 2\nDEL x a\nRENAME {r}1 {r}2\n"
        "MULTI\nINCR b\nINCR c\nEXEC\nMULTI\nINCR b\nDISCARD\n"
        # Together they write more than one transaction may.
        + "APPEND big w\n" * 20,
    )
    assert client.call("LRANGE", "l", 0, -1) == list(map(str, range(5000)))
    assert client.pipeline([("GET", key) for key in ("a", "x", "b", "c", "{r}2")]) == [
        None,
        None,
        "3",
        "1",
        "1",
    ]
    assert client.pipeline([("HKEYS", "h"), ("STRLEN", "big")]) == [["old", "new"], 900_020]

    for text, complaint in (
        ("SET {h}1 1\n" * 100 + "INCR h\nSET {h}1 2\n", "line 101: WRONGTYPE"),
        ("SELECT 1\nSET b other\n", "1 keys of other databases"),
    ):
        file.write_text(text)
        result = transfer(cluster, "import", "--file", file)
        assert result.returncode == 1 and complaint in result.stderr
    assert client.call("GET", "b") == "3"


def test_a_command_that_would_fail_on_the_data_loads_nothing(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "commands"
    client = cluster.client()
    client.pipeline([("HSET", "h", "n", "text"), ("RPUSH", "l", 1)])
    assert client.call("SADD", "big", *range(20_000)) == 20_000
    # More than the first check remembers.
    filler = "".join(f"HSET k{i} f {'v' * 1000}\n" for i in range(2000))
    for last, complaint in (
        ("INCR l", "WRONGTYPE"),
        ("LPUSH big 1", "WRONGTYPE"),
        ("LPUSH k0 1", "WRONGTYPE"),
        ("HINCRBY h n 1", "ERR hash value is not an integer"),
        ("LSET l 1 x", "ERR index out of range"),
        ("RENAME {h}absent {h}b", "ERR no such key"),
    ):
        file.write_text(f"{filler}{last}\nLPUSH k1 1\n")
        result = transfer(cluster, "import", "--file", file)
        assert result.returncode == 1 and f"line 2001: {complaint}" in result.stderr
        assert "Nothing was imported" in result.stderr
    assert sum(cluster.connect(server.name).call("DBSIZE") for server in cluster.servers) == 3

    sound = "LSET l 0 x\nLPOP l\nINCR l\nEXPIRE h 0\nINCR h\nSREM big 1\nSMOVE big {big}2 2\n"
    load(cluster, file, filler + sound)
    assert client.pipeline([("GET", "l"), ("GET", "h"), ("SCARD", "big")]) == ["1", "1", 19_998]


def test_each_command_runs_once_despite_a_move_and_a_crash(new_cluster, tmp_path):
    cluster, file, keys = new_cluster(servers=5, disks=False), tmp_path / "commands", range(100)
    values = [f"{i:0>100}" for i in range(500)]
    file.write_text("".join(f"RPUSH l{key} {value}\n" for value in values for key in keys))
    command = [
        GIMBAL,
        "import",
        "--file",
        file,
        "--servers",
        cluster["s1"].address,
        "--max-rate",
        "2M",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as running:
        cluster.admin("move", "0-9000", "--to", "s2")
        cluster["s2"].kill()
        errors = running.communicate()[1]
    assert running.returncode == 0, errors
    assert cluster.client().pipeline([("LRANGE", f"l{key}", 0, -1) for key in keys]) == [
        values
    ] * len(keys)


def test_an_append_only_folder_gives_the_keys_that_redis_would_load(new_cluster, tmp_path):
    cluster, later = new_cluster(servers=3, disks=False), int(time.time() + 3600) * 1000
    client = cluster.client()
    client.pipeline([("SET", "other", 1), ("SET", "deleted", 1)])
    (tmp_path / "base.aof").write_bytes(
        resp("SELECT 0", "SET flushed 1", "FLUSHALL", "SET renewed 1 PXAT 5", "SELECT 1")
    )
    (tmp_path / "a b.aof").write_bytes(
        b"#TS:1700000000\r\n"
        + resp(
            f"PEXPIREAT renewed {later}",
            "SET expired 1 PXAT 5",
            "INCR expired",
            "SET deleted 2",
            "DEL deleted",
            *(f"SADD new {i}" for i in range(3000)),
            "MULTI",
            "RENAME new set",
            "SMOVE set one 7",
            "EXEC",
            "HSET h a 1 b 2",
            "HPEXPIREAT h 5 FIELDS 2 a b",
            "HPERSIST h FIELDS 1 a",
            "SETEX relative 3600 v",
        )
    )
    (tmp_path / "a.manifest").write_text(
        'file old.aof seq 1 type h\nfile "a b.aof" seq 1 type i\nfile base.aof seq 2 type b\n'
    )
    result = transfer(cluster, "import", "--file", tmp_path)
    assert result.returncode == 0, result.stderr
    assert client.pipeline(
        [("EXISTS", key) for key in ("flushed", "expired", "deleted", "new", "other")]
    ) == [0, 0, 0, 0, 1]
    assert client.pipeline(
        [("PEXPIRETIME", "renewed"), ("SCARD", "set"), ("SMEMBERS", "one"), ("HGETALL", "h")]
    ) == [later, 2999, ["7"], ["a", "1"]]
    assert 3000 < client.call("TTL", "relative") <= 3601


def test_the_files_of_a_real_redis_load_as_a_folder_or_joined_on_standard_input(
    new_cluster, new_redis, tmp_path
):
    cluster, (_, source) = new_cluster(servers=3, disks=False), new_redis()
    count = fill_collections(source.pipeline)
    assert source.call("CONFIG", "SET", "appendonly", "yes", "appendfsync", "always") == "OK"
    wait_until(
        lambda: "aof_rewrite_in_progress:0\r\naof_rewrite_scheduled:0" in source.call("INFO"),
        "the base file",
    )
    count += fill(source.pipeline)
    folder = pathlib.Path(source.call("CONFIG", "GET", "dir")[1]) / "appendonlydir"
    joined = b"".join(
        next(folder.glob(pattern)).read_bytes() for pattern in ("*.base.rdb", "*.incr.aof")
    )
    for name in (folder, "-"):
        result = subprocess.run(
            [GIMBAL, "import", "--file", name, "--servers", cluster["s1"].address, "--json"],
            input=joined,
            capture_output=True,
        )
        assert (
            result.returncode == 0 and json.loads(result.stdout)["records"] == count
        ), result.stderr
        assert_filled(cluster)
        assert_collections_filled(cluster)
        assert transfer(cluster, "flush", "--yes").returncode == 0
