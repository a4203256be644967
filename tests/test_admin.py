"""The program as an operator meets it: flags, exit codes, and the admin commands."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Traffic, assert_holds, load, run_gimbal, wait_until

SERVER = "server --name s1 --coordinators 127.0.0.1:1"


@pytest.mark.parametrize("line, complaint", [
    ("", "Usage"),
    ("frobnicate", "frobnicate"),
    ("status --at nowhere", "HOST:PORT"),
    ("move 9-3 --to s1", "FIRST-LAST"),
    ("move 0-16384 --to s1", "FIRST-LAST"),
    ("move 0-9", "--to"),
    ("move 0-9 --to s1 --max-rate fast", "not a size"),
    ("balancer maybe", "maybe"),
    ("init --servers 2", "--servers"),
    ("local up --dir d --servers 100 --threads 8", "ports"),
    ("coordinator --name c1 --etcd ftp://x:1", "http://"),
    ("coordinator --name c1 --etcd http://x:1 --bind 0.0.0.0", "--insecure"),
    (f"{SERVER} --bind 0.0.0.0", "--insecure"),
    (f"{SERVER} --memory 1K", "--memory"),
    (f"{SERVER} --port 65535", "--port"),
    (f"{SERVER} --threads 2 --cpus 0", "--cpus"),
])
def test_bad_usage_exits_with_2(line, complaint):
    result = run_gimbal(*line.split())
    assert result.returncode == 2 and complaint in result.stderr, result.stderr


def test_status(cluster):
    result = run_gimbal("status", "--json", env=os.environ | {"GIMBAL_AT": cluster.at})
    status = json.loads(result.stdout)
    assert status["healthy"] and status["coordinator"] == "c1"
    assert [(s["name"], s["address"], s["state"]) for s in status["servers"]] == [
        (server.name, server.address, "up") for server in cluster.servers]
    assert [slot for t in status["tablets"] for slot in range(t["slots"][0], t["slots"][1] + 1)] == list(range(16384))
    assert all(len({t["owner"], *t["backups"]}) == 3 for t in status["tablets"])
    assert "Healthy" in cluster.gimbal("status").stdout


def test_status_gives_up_on_a_paused_coordinator(new_cluster):
    cluster = new_cluster(servers=0, init=False)
    wait_until(lambda: "listening" in cluster["c1"].log(), "c1 to start")
    cluster["c1"].pause()
    start = time.monotonic()
    result = cluster.gimbal("status")
    assert time.monotonic() - start < 3
    assert result.returncode == 1 and cluster.at in result.stderr


def test_init_waits_for_its_servers_and_may_be_repeated(new_cluster):
    cluster = new_cluster(servers=3, init=False)
    assert not cluster.wait_for(lambda status: len(status["servers"]) == 3, "servers")["healthy"]
    assert cluster.gimbal("init", "--servers", 4, "--timeout", 1).returncode == 1
    cluster.add_server("--host", "localhost")
    assert cluster.admin("init", "--servers", 4)["balancer"]
    records = load(cluster.client(), (0, 16383), 1000)
    cluster.admin("init", "--servers", 4)
    refused = cluster.gimbal("init", "--servers", 9, "--timeout", 1)
    assert refused.returncode == 1 and "4 of 9 servers are up" in refused.stderr
    assert_holds(cluster.client(), records)


@pytest.mark.sanitized
def test_standbys_point_to_the_active_coordinator_and_take_over(new_cluster):
    cluster = new_cluster(coordinators=3, etcd=3)
    active = cluster[cluster.status()["coordinator"]]
    for coordinator in cluster.coordinators:
        result = run_gimbal("balancer", "off", "--at", coordinator.address)
        assert result.returncode == 0, result.stderr
        assert cluster.http("/v1/status", coordinator.name)["healthy"]

    active.pause()
    cluster["etcd1"].kill()
    assert cluster.status()["coordinator"] != active.name
    cluster.admin("move", "0-99", "--to", "s4")


def test_a_coordinator_says_when_etcd_is_out_of_reach(new_cluster):
    cluster = new_cluster(servers=3)
    cluster["etcd1"].kill()
    cluster["c1"].restart()
    wait_until(lambda: "cannot use etcd" in cluster["c1"].log(), "the complaint")
    result = cluster.gimbal("status")
    assert result.returncode == 1 and "etcd" in result.stderr, result.stderr
    cluster["etcd1"].start()
    cluster.wait_settled()


def test_a_server_says_when_no_coordinator_answers_and_joins_later(new_cluster):
    cluster = new_cluster(servers=0, init=False)
    cluster["c1"].kill()
    server = cluster.add_server()
    wait_until(lambda: "no coordinator has answered" in server.log(), "the warning")
    cluster["c1"].start()
    cluster.wait_for(lambda status: status["servers"], "it to join")


def test_etcds_history_is_compacted(new_cluster):
    cluster = new_cluster(servers=3)

    def etcd(verb, **request):
        with contextlib.closing(http.client.HTTPConnection(cluster["etcd1"].address)) as connection:
            connection.request("POST", f"/v3/kv/{verb}", json.dumps({"key": "Z2ltYmFsL3g=", **request}))
            return connection.getresponse().read()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(etcd, ["put"] * 2000))
    wait_until(lambda: b"compacted" in etcd("range", revision=2), "the compaction")

    # An emptied etcd counts from the start, under a coordinator that has compacted further.
    def revision():
        return int(json.loads(etcd("range"))["header"]["revision"])

    cluster["etcd1"].kill()
    shutil.rmtree(cluster.folder / "etcd1")
    cluster["etcd1"].start()
    wait_until(lambda: "emptied" in cluster["c1"].log(), "the coordinator to notice")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(etcd, ["put"] * (2000 - revision())))
    wait_until(lambda: b"compacted" in etcd("range", revision=2), "the compaction")


def test_the_api_refuses_malformed_requests(new_cluster):
    cluster = new_cluster(servers=3)
    for body, kind in [("{", "application/json"), ("[" * 60_000, "application/json"),
                       ('{"slots": [5, 1], "to": "s1"}', "application/json"),
                       ('{"slots": [0, 1, 2], "to": "s1"}', "application/json"),
                       ('{"slots": [0, 1], "to": "s1"}\0{', "application/json"),
                       ('{"slots": [0, 1], "to": 7}', "application/json"),
                       ('{"slots": [0, 1.5], "to": "s1"}', "application/json"),
                       ('{"slots": [0, 1], "to": "s1", "max_rate": -1}', "application/json"),
                       ('{"slots": [0, 1], "to": "s1", "maxrate": 1}', "application/json"),
                       ('{"slots": [0, 1], "to": "s1"}', "text/plain")]:
        connection = http.client.HTTPConnection(cluster.at)
        connection.request("POST", "/v1/moves", body, {"Content-Type": kind})
        response = connection.getresponse()
        assert response.status == 400 and json.load(response)["error"]
    assert cluster.http("/v1/moves") == {"moves": []}


@pytest.mark.sanitized
def test_a_taken_port_is_an_error_and_sigterm_is_a_clean_exit(new_cluster):
    cluster = new_cluster(servers=3)
    for process in (cluster["s1"], cluster["c1"]):
        twin = run_gimbal(*process.command[1:])
        assert twin.returncode == 1 and "Address already in use" in twin.stderr
        assert process.kill(signal.SIGTERM) == 0


def test_a_server_waits_for_its_dying_predecessors_ports(new_cluster):
    cluster = new_cluster(servers=3, init=False)
    server = cluster["s1"]
    server.kill()
    with socket.create_server(("127.0.0.1", server.port)):
        server.start()
        time.sleep(0.5)
    cluster.admin("init", "--servers", 3)


def test_a_drained_server_holds_nothing(cluster):
    records = load(cluster.client(), (0, 16383), 10_000)
    with Traffic(cluster.client(), records):
        cluster.admin("drain", "s3")
    assert all("s3" in cluster.outsiders(tablet) for tablet in cluster.status()["tablets"])
    assert cluster.server_status("s3")["state"] == "draining"
    cluster.assert_copies_identical()
    cluster.admin("init", "--servers", 5)
    cluster.admin("drain", "s3", "--cancel")
    assert cluster.server_status("s3")["state"] == "up"


def test_rebalance_puts_a_new_server_to_work(new_cluster):
    cluster = new_cluster(servers=3)
    records = load(cluster.client(), (0, 16383), 50_000, value_bytes=1000)
    cluster.add_server()
    wait_until(lambda: any("s4" in move["to"] for move in cluster.admin("rebalance", "--dry-run")["moves"]))
    assert cluster.server_status("s4")["copies"] == 0
    assert cluster.admin("rebalance")["moves"]
    assert cluster.server_status("s4")["records"] > 0
    assert_holds(cluster.client(), records)


def test_a_cluster_is_not_healthy_with_a_server_that_has_just_been_killed(cluster):
    cluster["s1"].kill()
    status = cluster.status()
    holds_copies = any("s1" in [tablet["owner"], *tablet["backups"]] for tablet in status["tablets"])
    assert not (status["healthy"] and holds_copies)


def test_a_cluster_is_not_healthy_with_a_server_that_has_just_fallen_silent(cluster):
    cluster["s1"].pause()
    status = cluster.status()
    cluster["s1"].resume()
    holds_copies = any("s1" in [tablet["owner"], *tablet["backups"]] for tablet in status["tablets"])
    assert not (status["healthy"] and holds_copies)
