"""`gimbal changes` prints every committed write and no other, or says that it cannot."""

import collections
import itertools
import json
import os
import random
import re
import signal
import subprocess
import time

import pytest
from harness import GIMBAL, Client, Error, SecureCluster, key_in, repeating, servers_up, wait_until
from harness.feed import Feed, change_at_random, contents_of
from harness.manual import section


def numbered(pattern, count=300):
    return [word.format(i) for i in range(count) for word in pattern.split()]


def test_the_examples_of_the_manual(new_cluster, tmp_path):
    cluster = new_cluster(servers=3, disks=False)
    page = section("data.md", "The change feed")
    page = page.replace("HOST:7000", cluster["s1"].address)
    examples = dict(re.findall(r"```(\w+)\n(.*?)```", page, re.S))

    def output_of(*command):
        path = f"{GIMBAL.parent}:{os.environ['PATH']}"
        return subprocess.check_output(
            command, cwd=tmp_path, env={**os.environ, "PATH": path}, text=True
        )

    def but_for_versions(text):
        return [{**json.loads(line), "version": 0} for line in text.splitlines()]

    printed = output_of("bash", "-ec", examples["sh"])
    assert but_for_versions(printed) == but_for_versions(examples["json"])

    (tmp_path / "main.cc").write_text(examples["cpp"])
    output_of("cmake", "--install", GIMBAL.parent, "--component", "client", "--prefix", tmp_path)
    [library] = tmp_path.rglob("libgimbal-client.a")
    output_of("c++", "-std=c++20", "-Iinclude", "main.cc", library, "-lssl", "-lcrypto")
    cluster.client().pipeline([("SET", "a", 1), ("HSET", "b", *numbered("f{} value{}"))])
    assert sorted(output_of("./a.out").split()) == ["a", "b"]


def test_lines_are_as_documented(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    client, feed = cluster.client(), Feed(cluster)
    client.call("SET", "earlier", 1)
    assert feed.catch_up() == []

    def lines_of(*command):
        assert not isinstance(client.call(*command), Error)
        [batch] = feed.catch_up()
        assert len({(line.pop("slot"), line.pop("version")) for line in batch}) == 1
        return batch

    version = client.call("SETV", "greeting", 'h\u00e9llo "\\\n\0')
    assert feed.catch_up() == [
        [
            {
                "key": "greeting",
                "value": 'h\u00e9llo "\\\n\0',
                "version": version,
                "slot": 12714,
                "type": "string",
            }
        ]
    ]
    assert lines_of("DEL", "greeting") == [{"key": "greeting", "value": None, "type": "none"}]
    assert lines_of("MSET", "{t}a", b"\xed\xa0\x80", b"{t}\xff", "") == [
        {"key": "{t}a", "value": {"base64": "7aCA"}, "type": "string", "more": True},
        {"key": {"base64": "e3R9/w=="}, "value": "", "type": "string"},
    ]
    assert lines_of("HSET", "h", "f", 1)[0]["value"] == {"f": "1"}
    assert lines_of("HSET", "h", b"\xff", 2)[0]["value"] == [["f", "1"], [{"base64": "/w=="}, "2"]]
    assert lines_of("ZADD", "z", 0.1, "a", "-inf", "b")[0]["value"] == {"b": "-inf", "a": 0.1}
    assert len(lines_of("HSET", "large", *numbered("f{} value{}"))[0]["value"]) == 300
    assert lines_of("HSET", "large", "f7", "new") == [
        {"key": "large", "type": "hash", "edit": {"set": {"f7": "new"}, "remove": []}}
    ]

    client.call("SET", "brief", 1, "PX", 1)
    wait_until(
        lambda: feed.catch_up() and feed.writes[-1][0]["value"] is None, "the key to expire unread"
    )
    assert [batch[0]["key"] for batch in feed.writes[-2:]] == ["brief"] * 2 and feed.writes[-2][0][
        "expires_at"
    ]

    cursor = feed.cursor.read_text()
    feed.cursor.write_text(cursor[:-3])
    feed.catch_up(exit_code=2)
    feed.cursor.write_text(cursor.replace(cursor.split()[1], "12345"))
    feed.catch_up(exit_code=1)
    assert "another cluster" in feed.errors.read_text()


@pytest.mark.sanitized
def test_a_copy_from_the_feed_equals_the_cluster(new_cluster):
    cluster = new_cluster(servers=3, threads=2, disks=False)
    client, draw = cluster.client(), random.Random(1)
    keys = [key_in(7, kind + number) for kind in "hzslb" for number in "01"]
    feed = Feed(cluster, "--snapshot", "--slots", "0-9")

    def is_equal():
        feed.catch_up()
        return all(feed.contents(key) == contents_of(client, key) for key in keys)

    for _ in range(6):
        for _ in range(150):
            change_at_random(client, draw)
        wait_until(is_equal, "fields to stop expiring, and the copy to be equal")
    assert {line["type"] for batch in feed.writes for line in batch if "edit" in line} >= {
        "list",
        "zset",
        "string",
    }


def test_every_acknowledged_write_through_moves_crashes_and_restarts(new_cluster):
    cluster = new_cluster(servers=6, threads=2, disks=False)
    feed = Feed(cluster).start()
    feed.wait_up_to_date()
    victim = cluster.outsiders(cluster.tablet(0))[0]
    survivor = next(server for server in cluster.servers if server.name != victim)
    numbers, fates, clients = itertools.count(), {}, {}

    def write(writer):
        batch = [next(numbers) for _ in range(10)]
        fates.update(dict.fromkeys(batch, "unknown"))
        try:
            client = clients.get(writer) or clients.setdefault(writer, Client(survivor.port))
            commands = [("MSET", key_in(n % 200, "a"), n, key_in(n % 200, "b"), n) for n in batch]
            for number, reply in zip(batch, client.pipeline(commands)):
                fates[number] = (
                    "done"
                    if reply == "OK"
                    else "unknown"
                    if reply.code == "UNCERTAIN"
                    else "refused"
                )
        except OSError:
            if writer in clients:
                clients.pop(writer).close()
        # However slow the machine, the servers have the memory for all that the reader misses.
        time.sleep(0.005 if batch[-1] < 20_000 else 0.5)

    def let_it_write():
        goal = len(fates) + 200
        wait_until(lambda: len(fates) > goal, "more writes")

    with repeating(lambda: write(1), lambda: write(2)):
        let_it_write()
        feed.close()
        cluster.admin("move", "0-99", "--to", victim, "--new-backups")
        let_it_write()
        feed.start().wait_up_to_date()
        cluster[victim].kill()
        cluster.wait_for(lambda status: victim not in servers_up(status), "the crash to be noticed")
        cluster.wait_settled()
        let_it_write()
        feed.close()
        feed.start()
        target = next(name for name in cluster.outsiders(cluster.tablet(150)) if name != victim)
        cluster.admin("move", "100-199", "--to", target)
        let_it_write()
    for client in clients.values():
        client.close()

    feed.catch_up()
    assert feed.gaps == []
    assert all(a["value"] == b["value"] and a["version"] == b["version"] for a, b in feed.writes)
    times = collections.Counter(int(batch[0]["value"]) for batch in feed.writes)
    assert set(times.values()) == {1}
    assert [
        number for number, fate in fates.items() if fate == "done" and number not in times
    ] == []
    assert [number for number in times if fates[number] == "refused"] == []
    client = cluster.client(survivor.name)
    assert all(
        client.call("GETV", key) == [line["value"], line["version"]]
        for key, line in feed.keys.items()
    )


def test_a_reader_that_is_too_far_behind_is_told(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    client, feed = cluster.client(), Feed(cluster)
    feed.catch_up()
    client.call("SET", key_in(5, "deleted"), 1)
    feed.catch_up()
    client.call("DEL", key_in(5, "deleted"))
    # A server of 256 MiB keeps 16 at most. What stays is more than one reply carries.
    for i in range(200):
        assert client.call("SET", key_in(5, i % 40), str(i).ljust(100_000)) == "OK"
    client.call("SET", key_in(6), "kept")
    for _ in range(2):
        feed.catch_up(exit_code=1)
        assert "slot 5" in feed.errors.read_text()
    feed.catch_up("--on-gap", "snapshot")
    assert feed.gaps == [5] * 3
    assert {key: line["value"].strip() for key, line in feed.keys.items()} == {
        key_in(6): "kept",
        **{key_in(5, i % 40): str(i) for i in range(200)},
    }


def test_a_user_gets_only_its_own_keys(new_cluster):
    cluster = new_cluster(servers=3, disks=False, kind=SecureCluster)
    password = cluster.folder / "password"
    password.write_text("the-password-of-team-a")
    password.chmod(0o600)
    with cluster.secrets["users"].open("a") as users:
        users.write(f"\na read-only {password.read_text()} ~a:*\n")
    for server in cluster.servers:
        os.kill(server.pid, signal.SIGHUP)
        wait_until(lambda: "reloaded" in server.log(), "the reload")
    tls = [
        "--tls-ca",
        cluster.client_flags[cluster.client_flags.index("--tls-ca") + 1],
        "--slots",
        15891,
    ]
    stranger = Feed(cluster, *tls, name="stranger")
    stranger.catch_up(exit_code=1)
    assert "NOAUTH" in stranger.errors.read_text()

    client = cluster.connect(cluster.tablet(15891)["owner"])
    assert client.call("AUTH", cluster.secrets.values["password"]) == "OK"
    feed = Feed(cluster, *tls, "--user", "a", "--password-file", password, "--snapshot")
    for field in "f1", "f2":
        client.call("MSET", "a:{t}", "own", "b:{t}", "secret")
        client.call("HSET", "a:{t}h", *numbered("f{} own-value"), field, "changed")
        client.call("HSET", "b:{t}h", *numbered("f{} secret{}"), field, "secret")
        feed.catch_up()
        assert {key: feed.contents(key) for key in feed.keys} == {
            key: contents_of(client, key) for key in ("a:{t}", "a:{t}h")
        }

    with cluster.connect(cluster.tablet(15891)["owner"]) as owner:
        assert owner.call("AUTH", "a", password.read_text()) == "OK"
        position = feed.writes[0][0]["version"] - 1
        for request in ("CHANGES", 0, 0, f"15891-15891:{position}", ""), (
            "SLOTSTATE",
            0,
            15891,
            1,
            0,
            0,
        ):
            reply = str(owner.call("GIMBAL", *request))
            assert "own-value" in reply and "secret" not in reply and "b:{t}" not in reply

    client.call("RENAME", "b:{t}h", "a:{t}given")
    feed.catch_up()
    assert feed.gaps == [15891] and feed.contents("a:{t}given") == contents_of(client, "a:{t}given")
