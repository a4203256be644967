"""`gimbal recover` measures what it loses, and refuses disks that are more than seconds behind."""

import http.server
import json
import signal
import threading
import time

import pytest

from harness import Connection, epochs, key_in, members, run_gimbal, wait_until
from test_disk import crash, keep, put_back, start, values, wait_on_disk, wait_unavailable, write

ALL = [[0, 16383]]
# The coordinator's notes are up to 5 s behind.
UNTIL_NOTED = 7


def now_ms():
    return time.time() * 1000


def test_a_dry_run_changes_nothing_and_both_say_as_of_when(new_cluster):
    cluster = new_cluster(servers=3)
    began = now_ms()
    write(cluster, "saved-value")
    wait_on_disk(cluster, "saved-value")
    crash(cluster.servers)
    crashed = now_ms()
    start(cluster.servers)
    before = epochs(wait_unavailable(cluster))

    trial = cluster.admin("recover", "--dry-run")
    assert (trial["dry_run"], trial["on_disks"], trial["lost"]) == (True, ALL, [])
    assert began - 1000 < trial["saved_at_ms"] < crashed
    assert "Nothing has changed" in cluster.gimbal("recover", "--dry-run").stdout
    assert epochs(wait_unavailable(cluster)) == before

    done = cluster.gimbal("recover")
    assert done.returncode == 0 and "Whole as of" in done.stdout
    assert values(cluster) == {"saved-value"}


def test_disks_that_are_seconds_behind_are_refused_also_by_the_next_coordinator(new_cluster):
    cluster = new_cluster(servers=3)
    write(cluster, "old-value")
    wait_on_disk(cluster, "old-value")
    for server in cluster.servers:
        keep(cluster, server.name, "old")
    kept = now_ms()
    write(cluster, "new-value")
    time.sleep(UNTIL_NOTED)
    crash(cluster.servers + cluster.coordinators)
    for server in cluster.servers:
        put_back(cluster, server.name, "old")
    start(cluster.servers + cluster.coordinators)
    assert not any(tablet["all_on_disks"] for tablet in wait_unavailable(cluster)["tablets"])

    for flags in [], ["--dry-run"]:
        done = cluster.gimbal("recover", *flags)
        assert done.returncode == 1 and "more than the last few seconds" in done.stderr
    result = cluster.admin("accept-loss", "0-16383")
    assert result["on_disks"] == ALL
    assert all(cut["behind"] and cut["whole_as_of_ms"] <= kept for cut in result["cuts"])
    cluster.wait_settled()
    assert values(cluster) == {"old-value"}


def test_the_loss_is_called_unknown_if_no_coordinator_was_watching(new_cluster):
    cluster = new_cluster(servers=3)
    crash(cluster.coordinators)
    time.sleep(UNTIL_NOTED + 2)
    write(cluster, "saved-value")
    wait_on_disk(cluster, "saved-value")
    crash(cluster.servers)
    start(cluster.servers + cluster.coordinators)
    wait_unavailable(cluster)
    done = cluster.gimbal("recover")
    assert done.returncode == 0 and "the loss is unknown for: 0-16383" in done.stdout
    assert values(cluster) == {"saved-value"}


def test_with_auto_recover_a_power_cut_needs_no_command(new_cluster):
    cluster = new_cluster(servers=3, coordinator_flags=["--auto-recover"])
    write(cluster, "saved-value")
    wait_on_disk(cluster, "saved-value")
    before = values(cluster)
    time.sleep(UNTIL_NOTED)
    crash(cluster.servers)
    start(cluster.servers)
    wait_until(lambda: cluster.events("--auto-recover has taken"))
    cluster.wait_settled()
    assert values(cluster) == before


@pytest.mark.parametrize("etcd", ["kept", "emptied"])
def test_a_write_that_only_a_lost_epoch_showed_is_taken_from_the_longest_log(new_cluster, etcd):
    cluster, key = new_cluster(servers=3), key_in(0)
    owner, early, late = [cluster[name] for name in members(cluster.tablet(0))]
    assert cluster.client().call("SET", key, "old") == "OK"
    crash(cluster.coordinators)
    writer = Connection(owner.port)
    assert early.kill(signal.SIGTERM) == 0
    writer.send("SET", key, "inherited")
    assert [server.kill(signal.SIGTERM) for server in (owner, late)] == [0, 0]
    for server in cluster.servers:
        keep(cluster, server.name, "stopped")
    start([owner, late, early] + cluster.coordinators)
    cluster.wait_admitted()
    cluster.wait_settled()
    assert cluster.client().call("GET", key) == "inherited"

    control = cluster.coordinators + cluster.etcd
    crash(cluster.servers + control)
    for server in cluster.servers:
        put_back(cluster, server.name, "stopped")
    if etcd == "emptied":
        put_back(cluster, "etcd1")
    start(cluster.servers + control)
    wait_until(lambda: cluster.gimbal("accept-loss", "0-16383").returncode == 0, "the recovery")
    cluster.wait_settled()
    assert cluster.client().call("GET", key) == "inherited"


def test_a_recovery_that_is_cut_short_tells_what_it_gave_up():
    cut = {"slots": ALL[0], "fate": "on_disks", "whole_as_of_ms": 1000, "noted_at_ms": 1000, "behind": False}
    plan = {"slots": ALL, "dry_run": False, "cuts": [cut], "intact": [], "unknown": [], "lost": []}
    lost_again = {"replicated": False, "servers": [], "tablets": [{"state": "unavailable"}]}

    class Coordinator(http.server.BaseHTTPRequestHandler):
        def answer(self, body):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            text = json.dumps(body).encode()
            self.wfile.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%b" % (len(text), text))

        def do_GET(self):
            self.answer(lost_again)

        def do_POST(self):
            self.answer(plan)

    with http.server.HTTPServer(("127.0.0.1", 0), Coordinator) as coordinator:
        threading.Thread(target=coordinator.serve_forever).start()
        done = run_gimbal("recover", "--at", f"127.0.0.1:{coordinator.server_port}")
        coordinator.shutdown()
    assert done.returncode == 1 and "unavailable again" in done.stderr
    assert "Whole as of 1970-01-01 00:00:01.000 UTC: 0-16383" in done.stderr
