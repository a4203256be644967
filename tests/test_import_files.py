"""gimbal import --file: rows, files of commands at size, and the manual's examples."""

import csv
import gzip
import json
import os
import random
import re
import subprocess

import pytest

from harness import GIMBAL, encode, run_gimbal
from harness.manual import section
from test_rdb import everything_in, through_a_move_and_a_crash
from test_transfer import NOWHERE, transfer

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
        "turned.csv": 'name,ID,code\n"Ann, ""A""",u1,007\n"two\nlines",u2,1.10\n padded ,u3,\n',
        "unended.csv": CLEAN[:-1],
        "two-members.csv.gz": gzip.compress(CLEAN[:20].encode())
        + gzip.compress(CLEAN[20:].encode()),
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
    ("a.csv", b"id,a\nk,1\rk2,2\n", "line 2: it has a CR"),
    ("a.csv", b"id,a\nk,1\nid,a\n", "line 3: it repeats the header"),
    ("a.csv", b"id,a\n" + b'k,"1\n2"\n' * 200_000 + b"k\nk\n" * 200_000, "line 400002: it has 1"),
    ("a.csv.gz", gzip.compress(b"id,a\nk,1\n")[:-1], "gzip, and is cut short"),
    ("a.csv.gz", gzip.compress(b"id,a\nk,1\n")[:-8] + bytes(8), "gzip, and is damaged"),
    ("a.csv", b"id,key\n1,2\n", "give --key"),
    ("a.jsonl", b'{"name":"a","b":1}\n', "line 1: it has no 'id' or 'key'"),
    ("a.csv.zst", b"x", "only gzip"),
    ("a.jsonl", b"\n\n", "it is empty"),
    ("a.txt", b"SET a 1\n\n" * 200_000 + b"GET a\n", "line 400001, command 200001: 'GET'"),
    ("a.txt", b"id,a\nk,1\n", "--format"),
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


@pytest.mark.parametrize("kind", ["csv", "jsonl"])
def test_every_row_arrives_through_a_move_and_a_crash(new_cluster, tmp_path, kind):
    cluster, file, draw = (
        new_cluster(servers=5, disks=False),
        tmp_path / f"a.{kind}",
        random.Random(1),
    )
    notes = ["plain", 'a "quote"', "two\nlines", "a, b", "", "x" * 3000]
    # Some keys come again, and the last row counts.
    rows = [
        {
            "id": f"u{draw.randrange(20_000)}",
            "n": str(i),
            "note": draw.choices(notes, [50] * 5 + [1])[0],
        }
        for i in range(30_000)
    ]
    with file.open("w", newline="") as out:
        if kind == "csv":
            csv.writer(out).writerows([rows[0].keys(), *(row.values() for row in rows)])
        else:
            out.writelines(json.dumps(row) + "\n" for row in rows)
    result = through_a_move_and_a_crash(cluster, "import", "--file", file)
    expected = {row["id"]: ("hash", [("n", row["n"]), ("note", row["note"])], -1) for row in rows}
    assert everything_in(cluster) == expected
    assert (result["records"], result["repeated_keys"]) == (len(rows), len(rows) - len(expected))


def random_commands(count):
    draw = random.Random(2)
    for i in range(count):
        n, amount = int(3000 * draw.random() ** 3), draw.randrange(-99, 99)
        yield from draw.choice(
            [
                [("INCR", f"n{n}")],
                [("INCRBY", f"n{n}", amount)],
                [("SET", f"n{n}", amount, "NX"), ("DECR", f"n{n}")],
                [("INCRBYFLOAT", f"f{n}", amount / 4)],
                [("HINCRBY", f"h{n}", f"c{i % 7}", amount)],
                [("HSET", f"h{n}", "name", "text", "c1", amount)],
                [("ZINCRBY", f"z{n}", amount, i % 5)],
                [("RPUSH", f"l{n}", i)] * (i % 3) + [("LPUSH", f"l{n}", j) for j in range(i % 4)],
                [("SETBIT", f"b{n}", i % 100, i % 2)],
                [("SADD", f"s{n}", i), ("PEXPIREAT", f"s{n}", 4_000_000_000_000 + i)],
                [("APPEND", f"t{n}", i), ("DEL", f"h{n}")]
                if i % 50 == 0
                else [("SET", f"t{n}", i)],
            ]
        )


def test_commands_give_what_they_give_in_redis_through_a_move_and_a_crash(
    new_cluster, new_redis, tmp_path
):
    cluster, (_, redis), file = (
        new_cluster(servers=5, disks=False),
        new_redis(),
        tmp_path / "commands",
    )
    commands = list(random_commands(25_000))
    for server in (cluster.client(), redis):
        server.pipeline(commands[:5000])
    redis.pipeline(commands[5000:])
    file.write_bytes(b"".join(encode(*command) for command in commands[5000:]))
    assert (
        through_a_move_and_a_crash(cluster, "import", "--file", file)["records"]
        == len(commands) - 5000
    )
    assert everything_in(cluster) == everything_in(redis)


def test_counters_go_many_in_a_request(new_cluster, tmp_path):
    cluster = new_cluster(servers=3, disks=False)
    client = cluster.client()
    client.pipeline([("HSET", "{a}h", "n", 5, "name", "text"), ("SET", "{a}n", 5)])
    lines = "HINCRBY {a}h n 2\nINCR {a}n\nHINCRBYFLOAT {a}new n 0.5\n"
    assert load(cluster, tmp_path / "commands", lines * 2000) == 6000
    assert client.pipeline([("HGET", "{a}h", "n"), ("GET", "{a}n"), ("HGET", "{a}new", "n")]) == [
        "4005",
        "2005",
        "1000",
    ]
    counts = "".join(
        cluster.connect(server.name).call("INFO", "commandstats") for server in cluster.servers
    )
    assert "cmdstat_hincrby" not in counts
    assert 0 < sum(map(int, re.findall(r"cmdstat_transact:calls=(\d+)", counts))) < 600


def test_no_write_runs_after_a_counter_that_fails(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "commands"
    client = cluster.client()
    client.pipeline(
        [
            ("HSET", "h", "name", "text", "half", 0.5),
            ("SET", "huge", 2**63 - 2),
            ("SET", "empty", ""),
        ]
    )
    for failing in (
        "HINCRBY h name 1",
        "HINCRBY h half 1",
        "HINCRBYFLOAT h name 1",
        "INCR huge\nINCR huge",
        "INCR empty",
        "INCRBY a 4000000000000000000\n" * 3,
        "INCRBYFLOAT b 0.5\nINCR b",
        "INCR c\nAPPEND c x\nINCR c",
        "INCR d\nSETEX d 100 x\nINCR d",
        "INCR m\nMSET {m}1 1 m x\nINCR m",
        "MSET one 1 other 2",
        "SET p text\nPFADD p a",
        "INCR q\nSETBIT q 0 1\nINCR q",
        "SETBIT r 8388608 1",
        "HSET s f v\nHEXPIRE s 999999999999 FIELDS 1 f",
        "HSET s f v\nHEXPIRE s 100 FIELDS 2 f",
        "SET e x NX\nINCR e",
        "HINCRBY f n 1\nHSET f m 1 n x\nHINCRBY f n 1",
        "INCR g\nEVAL \"redis.call('set', '{g}2', 'x')\" 1 g\nINCR {g}2",
    ):
        file.write_text(f"{failing}\nSET later x\n")
        result = transfer(cluster, "import", "--file", file)
        assert result.returncode == 1 and "All before" in result.stderr, failing
        assert client.call("GET", "later") is None, failing


def test_a_failure_among_joined_commands_is_given_its_own_number(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "commands"
    cluster.client().call("SET", "{a}text", "words")
    file.write_text("RPUSH {a}l 1\n" * 3 + "SADD {a}s 1\n" * 2 + "SADD {a}text 1\n" * 2)
    assert "command 6, slot 15495: WRONGTYPE" in transfer(cluster, "import", "--file", file).stderr
    assert cluster.client().call("LLEN", "{a}l") == 3


def test_a_transaction_may_stop_at_its_first_error(new_cluster):
    client = new_cluster(servers=3, disks=False).client()
    assert client.call("TRANSACT", "k", "UNTILERROR", 2, "INCR", "k", 2, "INCR", "k") == "OK"
    done, error = client.call(
        "TRANSACT", "k", "untilerror", 2, "INCR", "k", 3, "SADD", "k", 1, 2, "DEL", "k"
    )
    assert (done, error.code, client.call("GET", "k")) == (1, "WRONGTYPE", "3")


def test_the_examples_of_the_manual(new_cluster, new_redis, tmp_path):
    cluster, (_, redis) = new_cluster(servers=3, disks=False), new_redis()
    redis.pipeline([("SET", "from", "Redis"), ("SAVE",)])
    page = section("data.md", "Importing files") + section("data.md", "Exporting")
    script = "".join(re.findall(r"```sh\n(.*?)```", page, re.S)).replace(
        "HOST:7000", cluster["s1"].address
    )
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/gimbal").symlink_to(GIMBAL)
    subprocess.run(
        ["bash", "-ec", script],
        cwd=tmp_path,
        check=True,
        env={**os.environ, "PATH": f"{tmp_path}/bin:{os.environ['PATH']}"},
    )
    _, back = new_redis("--dbfilename", "leaving.rdb")
    assert everything_in(back) == {
        "from": ("string", "Redis", -1),
        "user:u1": ("hash", [("credit", "007"), ("name", "Lee, Ann")], -1),
        "u2": ("hash", [("segments", "[3, 14]")], -1),
        "spend": ("hash", [("c1", "12")], -1),
    }
