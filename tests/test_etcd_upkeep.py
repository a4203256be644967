"""The coordinator keeps etcd from filling, at little cost to others, or says that it cannot."""

import base64
import http.client
import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from harness import wait_until
from harness.http import get
from test_etcd import (assert_fails_over, b64, call, demand_a_login, grow, must, only_etcd,
                       write_as_another_user)

MIB = 1 << 20


class Relay(BaseHTTPRequestHandler):
    """Stands before an etcd. It refuses some paths as later etcds do, and leaves others hanging."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.path, body))
        if self.path in self.server.hanging:
            self.rfile.read()
            return
        status, answer = 403, b'{"message":"etcdserver: permission denied"}'
        if self.path not in self.server.refused:
            link = http.client.HTTPConnection(self.server.etcd)
            link.request(self.command, self.path, body)
            response = link.getresponse()
            status, answer = response.status, response.read()
            link.close()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    do_POST = do_GET


@pytest.fixture
def relayed(new_cluster):
    """Starts a coordinator behind a relay, and returns the cluster and the relay."""
    relay = ThreadingHTTPServer(("127.0.0.1", 0), Relay)
    relay.requests = []
    threading.Thread(target=relay.serve_forever, args=(0.01,), daemon=True).start()

    def start(refused=(), hanging=()):
        cluster = only_etcd(new_cluster)
        relay.etcd, relay.refused, relay.hanging = cluster["etcd1"].address, refused, hanging
        coordinator = cluster.add_coordinator()
        coordinator.kill()
        coordinator.command[coordinator.command.index("--etcd") + 1] = (
            f"http://127.0.0.1:{relay.server_port}")
        coordinator.start()
        cluster.status()
        return cluster, relay

    yield start
    relay.shutdown()
    relay.server_close()


def metric(cluster, name):
    found = re.search(rf"^gimbal_etcd_{name} (\S+)", get(cluster["c1"].port, "/metrics").text, re.M)
    return found and float(found[1])


def is_compacted(etcd):
    return "compacted" in str(call(etcd, "kv/range", key=b64("other"), revision=2))


def warnings(cluster):
    return " ".join(cluster.status()["etcd"]["warnings"])


def make_a_day_old(etcd):
    must(etcd, "kv/put", key=b64("gimbal/age"), value=b64(f"10 {25 * 3600 * 1000}"))


def test_a_shared_etcd_is_compacted_by_size_and_what_is_left_is_shown(new_cluster):
    cluster = only_etcd(new_cluster, "--quota-backend-bytes", 32 * MIB)
    etcd = cluster["etcd1"]
    for number in range(26 * 8):
        must(etcd, "kv/put", key=b64(f"other{number:03}"), value=b64("x" * (MIB // 8 - 200)))
    wait_until(lambda: int(must(etcd, "maintenance/status")["dbSizeInUse"]) > 26 * MIB, "its size")
    # A sixteenth of the quota would allow a span of this size, but a quarter of the rest does not.
    must(etcd, "kv/put", key=b64("gimbal/age"), value=b64(f"4 0 {3 * MIB // 2}"))
    cluster.add_coordinator()
    cluster.status()
    assert 0 < wait_until(lambda: metric(cluster, "free_bytes"), "a survey") < 6 * MIB
    assert metric(cluster, "quota_bytes") == 32 * MIB
    assert "ALARM: etcd has only" in cluster.gimbal("status").stdout
    assert not is_compacted(etcd)
    write_as_another_user(etcd, 2000)
    wait_until(lambda: is_compacted(etcd), "a compaction")


def test_its_own_writes_are_counted_towards_that_size(new_cluster):
    cluster = only_etcd(new_cluster, "--quota-backend-bytes", MIB // 2)
    etcd = cluster["etcd1"]
    write_as_another_user(etcd, 3)
    grow(cluster)
    wait_until(lambda: cluster.admin("balancer", "off") and cluster.admin("balancer", "on")
               and is_compacted(etcd), "a compaction")
    assert "etcd is shared" in cluster["c1"].log()
    assert_fails_over(cluster)


def test_an_etcd_of_its_own_is_known_for_that_with_rights_to_one_prefix(new_cluster, tmp_path):
    cluster = only_etcd(new_cluster, "--bcrypt-cost", 4)
    etcd, password = cluster["etcd1"], tmp_path / "password"
    write_as_another_user(etcd, 2000)
    must(etcd, "kv/deleterange", key=b64("other"))
    demand_a_login(etcd)
    password.write_text("ads's\n")
    coordinator = cluster.add_coordinator(
        "--etcd-user", "ads", "--etcd-password-file", password, "--etcd-prefix", "ads")
    wait_until(lambda: re.search(r"compaction_keys_total [1-9]", get(etcd.port, "/metrics").text)
               or "etcd refuses to compact" in coordinator.log(), "a compaction, or etcd's refusal")
    assert "etcd is shared" not in coordinator.log()


def test_a_refused_compaction_is_told_unless_someone_else_has_compacted(relayed):
    cluster, _ = relayed(refused=["/v3/kv/compaction"])
    etcd = cluster["etcd1"]
    make_a_day_old(etcd)
    write_as_another_user(etcd, 2000)
    words = "cannot be compacted, so etcd will fill up (etcdserver: permission denied)"
    wait_until(lambda: words in cluster.gimbal("status").stdout, "the warning")
    assert words in cluster["c1"].log() and "--auto-compaction-retention" in warnings(cluster)
    assert metric(cluster, "warnings") == 1

    def span():
        return base64.b64decode(must(etcd, "kv/range", key=b64("gimbal/age"))["kvs"][0]["value"])

    must(etcd, "kv/compaction", revision=1000)
    cluster["c1"].restart()  # It would try again only after 30 s.
    wait_until(lambda: not span().startswith(b"10 "), "a new span")
    assert warnings(cluster) == ""


@pytest.mark.parametrize("path, words", [
    ("/v3/maintenance/status", "a restored etcd may go unnoticed"),
    ("/metrics", "nothing warns when it fills up")])
def test_other_refusals_are_told(relayed, path, words):
    cluster, _ = relayed(refused=[path])
    wait_until(lambda: words in warnings(cluster), "the warning")
    assert cluster["c1"].log().count(words) == 1


def test_it_reads_none_of_the_others_keys_and_records_while_upkeep_hangs(relayed):
    cluster, relay = relayed(hanging=["/v3/kv/compaction"])
    etcd = cluster["etcd1"]
    make_a_day_old(etcd)
    write_as_another_user(etcd, 2000)

    def calls_behind_a_compaction():
        """Until the next call of the upkeep, which asks whether someone else has compacted."""
        seen = relay.requests[:]
        starts = [i for i, (path, _) in enumerate(seen) if path == "/v3/kv/compaction"]
        ends = [i for i, (_, body) in enumerate(seen)
                if starts and i > starts[0] and b'"revision"' in body]
        return ends and [path for path, _ in seen[starts[0]:ends[0] + 1]]

    assert "/v3/kv/txn" in wait_until(calls_behind_a_compaction, "a compaction to time out")
    assert "etcd is shared" in cluster["c1"].log()
    for path, body in relay.requests[:]:
        if path == "/v3/kv/range":
            request = json.loads(body)
            for end in request["key"], request.get("range_end", request["key"]):
                assert base64.b64decode(end).startswith(b"gimbal/")
