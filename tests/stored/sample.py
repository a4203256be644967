"""A sample: the data folders, etcd's contents and a backup that one program left behind.

    GIMBAL=PROGRAM PYTHONPATH=tests python3 -m stored.sample NAME

writes samples/NAME-stopped.tar.xz, -crashed and -crashed-in-a-move. Add them for each release.
"""

import base64
import json
import shutil
import sys
import tarfile
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

from harness import Client, Cluster, Error, key_in, load, run_gimbal, wait_until

FOLDER = Path(__file__).parent / "samples"
ENDINGS = ("stopped", "crashed", "crashed-in-a-move")
SERVERS, THREADS = 5, 2
MOVED, MOVING = (100, 199), (0, 49)
FAR_AWAY_MS = 4_000_000_000_000

# A command, and the reply that it must get.
Check = tuple[list[str], Any]


def call_etcd(cluster: Cluster, method: str, body: dict[str, str]) -> Any:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url = f"http://{cluster.etcd[0].address}/v3/kv/{method}"

    def attempt() -> Any:
        try:
            with direct.open(url, json.dumps(body).encode(), timeout=5) as response:
                return json.load(response)
        except OSError:
            return None
    return wait_until(attempt, "etcd to answer")


def read_etcd(cluster: Cluster) -> list[dict[str, str]]:
    """Keys and values, in base64."""
    zero = base64.b64encode(b"\0").decode()
    found = call_etcd(cluster, "range", {"key": zero, "range_end": zero})["kvs"]
    return [{"key": pair["key"], "value": pair["value"]} for pair in found]


def write_collections(client: Client, batch: str) -> list[Check]:
    """Small ones, and ones in pages."""
    checks: list[Check] = []
    for size in (3, 400):
        table, members, ranked, queue, counted = (
            key_in(MOVING[0] + 1, f"{batch}:{size}:{kind}") for kind in "hszlp")
        names = [f"name-{i:06}" for i in range(size)]
        pairs = [word for i, name in enumerate(names) for word in (str(i), name)]
        client.pipeline([["HSET", table, *pairs], ["SADD", members, *names],
                         ["HPEXPIREAT", table, str(FAR_AWAY_MS), "FIELDS", "1", "0"],
                         ["ZADD", ranked, *pairs], ["RPUSH", queue, *names],
                         ["PFADD", counted, "a", "b"]])
        checks += [(["HMGET", table, *pairs[::2]], names), (["SCARD", members], size),
                   (["HPEXPIRETIME", table, "FIELDS", "2", "0", "1"], [FAR_AWAY_MS, -1]),
                   (["SMISMEMBER", members, *names], [1] * size),
                   (["ZRANGE", ranked, "0", "-1"], names), (["LRANGE", queue, "0", "-1"], names),
                   (["PFCOUNT", counted], 2)]
    return checks


def write_records(client: Client, batch: str) -> list[Check]:
    """Of each kind that the program has, in slots that move and slots that do not."""
    checks: list[Check] = []
    for slot in [*range(0, 200, 5), *range(200, 16384, 701)]:
        text, gone, expiring, table, counter = (
            key_in(slot, f"{batch}:{kind}") for kind in ("text", "gone", "ttl", "hash", "count"))
        writes = [["SET", text, "old"], ["SET", text, f"v {slot} " * 400], ["SET", gone, "x"],
                  ["DEL", gone], ["SET", expiring, "x", "PXAT", str(FAR_AWAY_MS)],
                  ["HSET", table, "a", "1", "b", str(slot)], ["INCRBY", counter, str(slot)]]
        client.pipeline(writes)
        checks += [(["GET", text], f"v {slot} " * 400), (["GET", gone], None),
                   (["PEXPIRETIME", expiring], FAR_AWAY_MS), (["GET", counter], str(slot)),
                   (["HMGET", table, "a", "b"], ["1", str(slot)])]
    if not isinstance(client.call("SADD", key_in(0, f"{batch}:set"), "a"), Error):
        checks += write_collections(client, batch)
    assert client.pipeline([command for command, _ in checks]) == [reply for _, reply in checks]
    return checks


def play(cluster: Cluster, ending: str, backup: Path) -> dict[str, Any]:
    cluster.start(servers=SERVERS)
    client = cluster.client()
    checks = write_records(client, "first")
    target = cluster.outsiders(cluster.tablet(MOVED[0]))[0]
    cluster.admin("move", "{}-{}".format(*MOVED), "--to", target)
    if ending == "crashed-in-a-move":
        ballast = load(client, MOVING, 200, value_bytes=4000)
        checks += [(["GET", key], value) for key, value in ballast.items()]
        cluster.admin("move", "{}-{}".format(*MOVING), "--to", target, "--max-rate", "1K",
                      "--no-wait")
        cluster.gimbal("steer", 3, "ownership-first")  # The first program knows no other way.
        cluster.wait_for(lambda _: cluster.tablet(MOVING[0])["owner"] == target, "the handover")
    checks += write_records(client, "second")
    versions = [["GETV", command[1]] for command, _ in checks if command[1].endswith(":text")]
    facts = {"checks": checks, "moved_to": target,
             "versions": list(zip(versions, client.pipeline(versions)))}
    if ending == "stopped":
        done = run_gimbal("backup", backup, "--servers", cluster["s1"].address)
        assert done.returncode == 0, done.stderr
        cluster.admin("shutdown")
        assert all(server.wait() == 0 for server in cluster.servers)
    else:
        time.sleep(3)  # No early program says when its disks have a write.
        assert bool(cluster.tablet(MOVING[0])["donors"]) == (ending == "crashed-in-a-move")
    for process in cluster.coordinators + cluster.servers:
        process.kill()
    return facts | {"etcd": read_etcd(cluster)}


def make(name: str, ending: str, folder: Path) -> None:
    cluster = Cluster(folder, threads=THREADS)
    try:
        (folder / "facts.json").write_text(json.dumps(play(cluster, ending, folder / "backup")))
    finally:
        cluster.stop()
    with tarfile.open(FOLDER / f"{name}-{ending}.tar.xz", "w:xz") as archive:
        for part in ["facts.json", "backup", *(server.name for server in cluster.servers)]:
            if (folder / part).exists():
                archive.add(folder / part, part)


def unpack(sample: Path, cluster: Cluster) -> Any:
    """Into a cluster that has only its etcd. Returns the facts."""
    shutil.unpack_archive(sample, cluster.folder)
    facts = json.loads((cluster.folder / "facts.json").read_text())
    for pair in facts["etcd"]:
        call_etcd(cluster, "put", pair)
    return facts


if __name__ == "__main__":
    for each in ENDINGS:
        with tempfile.TemporaryDirectory() as scratch:
            make(sys.argv[1], each, Path(scratch))
