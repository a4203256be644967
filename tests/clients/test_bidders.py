"""The example bidders go on through a move, and the crash and the hang of their gateways."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys

import pytest
import redis

from harness import key_in, members, pause_together, wait_until
from harness.process import PATIENCE

from .test_libraries import HERE, node_modules  # noqa: F401
from .test_tools import EXAMPLES, output_of

BIDDERS = EXAMPLES / "bidders"


@pytest.fixture(params=["python", "node", "go"])
def bidder(request, tmp_path):
    """Its language, and the command that runs it."""
    if request.param == "python":
        return "python", [sys.executable, BIDDERS / "bidder.py"]
    if request.param == "node":
        (tmp_path / "node_modules").symlink_to(request.getfixturevalue("node_modules"))
        return "node", ["node", shutil.copy(BIDDERS / "bidder.mjs", tmp_path)]
    debians = {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "CGO_ENABLED": "0",
               "GOCACHE": str(tmp_path / "go")}
    subprocess.run(["go", "build", "-o", tmp_path / "bidder", BIDDERS / "bidder.go"], check=True,
                   env=os.environ | debians)
    return "go", [tmp_path / "bidder"]


def test_a_bidder_loses_no_key_and_is_charged_once_for_each_win(request, new_cluster, tmp_path,
                                                                bidder):
    language, command = bidder
    cluster = new_cluster(servers=5, disks=False, gateways=True)
    assert set(cluster.client().pipeline(
        [("SET", f"profile:{number}", number) for number in range(10_000)])) == {"OK"}
    first, second = cluster["s1"], cluster["s2"]
    report = tmp_path / "report"
    with open(report, "w") as output:
        gateways = f"{first.gateway_address},{second.gateway_address}"
        running = subprocess.Popen([*command, gateways], stdout=output)
    request.addfinalizer(running.kill)

    def counts():
        lines = re.findall(r"(\d+) auctions, (\d+) complete, (\d+) absent keys, (\d+) won\n",
                           report.read_text())
        return dict(zip(("auctions", "complete", "absent", "won"),
                        map(int, lines[-1] if lines else "0000")))

    def let_it_work():
        before = counts()["complete"]
        wait_until(lambda: running.poll() is not None or counts()["complete"] > before + 50,
                   "more complete auctions")
        assert running.poll() is None

    let_it_work()
    cluster.admin("move", "0-8191", "--to", "s5")
    let_it_work()
    # Whichever gateway it has begun with, it must leave one that hangs, and then one that dies.
    first.pause()
    let_it_work()
    first.resume()
    cluster.wait_healthy()
    second.kill()
    let_it_work()
    running.send_signal(signal.SIGINT)
    assert running.wait(PATIENCE) == 0
    assert counts()["absent"] == 0
    assert int(cluster.client().call("GET", f"spent:{language}")) == counts()["won"]


@pytest.mark.parametrize("library", ["redis-py", "ioredis", "node-redis", "valkey-glide"])
def test_a_library_gives_the_keys_that_came_in_time(request, new_cluster, library):
    request.getfixturevalue("node_modules")
    cluster = new_cluster(servers=7, disks=False, gateways=True)
    silent = cluster.tablet(0)
    sound = next(tablet for tablet in cluster.status()["tablets"]
                 if not set(members(tablet)) & set(members(silent)))
    keys = [key_in(sound["slots"][0], "here"), key_in(0), key_in(sound["slots"][0], "absent")]
    assert cluster.connect_gateway(sound["owner"]).call("MSET", keys[0], "v", keys[1], "v") == "OK"
    pause_together([cluster[name] for name in ("c1", *members(silent))])
    port = cluster[sound["owner"]].gateway_port
    if library == "redis-py":
        with redis.Redis(port=port, decode_responses=True, single_connection_client=True) as client:
            client.execute_command("GIMBAL", "OPTIONS", "read-deadline-ms", 1000)
            values = ["late" if isinstance(value, redis.RedisError) else value
                      for value in client.mget(keys)]
    else:
        values = json.loads(output_of("node", HERE / "late_keys.mjs", library, port, *keys))
    assert values == ["v", "late", None]
