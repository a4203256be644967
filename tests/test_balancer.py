"""The balancer and drains, on real processes, with every answer checked."""

import http.server
import json
import threading

from harness import Traffic, assert_holds, load, members, run_gimbal, wait_until
from harness.http import get

ALL_SLOTS = (0, 16383)


def peak(status, amount):
    """The largest of the servers' amounts, as a multiple of their mean."""
    amounts = [amount(server) for server in status["servers"] if server["state"] == "up"]
    return max(amounts) * len(amounts) / max(1, sum(amounts))


def records_held(server):
    return server["records"]


def test_a_hot_range_is_spread_over_the_servers(new_cluster):
    cluster = new_cluster()
    hot = (100, 199)
    records = load(cluster.client(), hot, 5_000)
    assert len(cluster.tablets(*hot)) == 1
    cluster.admin("balancer", "on")
    with Traffic(cluster.client(), records):
        wait_until(lambda: len({t["owner"] for t in cluster.tablets(*hot)}) == 5, "five owners")
    cluster.admin("balancer", "off")
    cluster.assert_copies_identical()
    assert_holds(cluster.client(), records)


def test_new_servers_take_their_share_and_give_it_back(new_cluster):
    cluster = new_cluster(servers=3)
    # So little data is placed by slots, so every slot must have as many records.
    records = load(cluster.client(), ALL_SLOTS, 2 * 16384)
    cluster.admin("balancer", "on")
    with Traffic(cluster.client(), records):
        added = [cluster.add_server(), cluster.add_server()]
        cluster.wait_for(lambda s: len(s["servers"]) == 5 and peak(s, records_held) < 1.15, "even shares")
        for server in added:
            cluster.admin("drain", server.name)
    for server in added:
        server.kill()
    cluster.admin("balancer", "off")
    cluster.assert_copies_identical()
    assert_holds(cluster.client(), records)


def test_a_drain_that_would_leave_two_servers_is_refused(new_cluster):
    cluster = new_cluster(servers=3)
    refused = cluster.gimbal("drain", "s1")
    assert refused.returncode == 1 and "three servers" in refused.stderr
    assert cluster.server_status("s1")["state"] == "up"


def test_losing_a_zone_loses_nothing_and_copies_part_again_when_it_returns(new_cluster):
    cluster = new_cluster(servers=0, init=False)
    zones = {cluster.add_server("--zone", zone).name: zone for zone in "aabbcc"}
    cluster.init(balancer=True)

    def apart(status):
        return all(sorted(zones[name] for name in members(t)) == list("abc") for t in status["tablets"])

    assert apart(cluster.status())
    records = load(cluster.client(), ALL_SLOTS, 10_000)
    lost = [cluster["s1"], cluster["s2"]]
    for server in lost:
        server.kill()
    cluster.wait_for(
        lambda s: s["healthy"] and not any({"s1", "s2"} & set(members(t)) for t in s["tablets"]), "repair")
    assert_holds(cluster.client("s3"), records)

    for server in lost:
        server.start()
    cluster.wait_for(apart, "three zones again")
    assert_holds(cluster.client("s3"), records)


def test_a_server_that_announces_a_wrong_address_is_given_no_slots(cluster):
    cluster.add_server("--host", "127.0.0.2", "--bind", "127.0.0.1")
    cluster.wait_for(lambda status: [s["name"] for s in status["servers"] if s["unreachable"]] == ["s6"],
                     "the address to be found wrong")
    assert "unreachable" in cluster.gimbal("status").stdout
    assert "cannot be reached" in cluster.gimbal("move", "0-99", "--to", "s6").stderr
    cluster.admin("rebalance")
    assert cluster.server_status("s6")["copies"] == 0


def test_a_server_that_cannot_be_reached_is_not_ready(cluster):
    cluster.add_server("--host", "127.0.0.2", "--bind", "127.0.0.1")
    cluster.wait_for(lambda status: [s["name"] for s in status["servers"] if s["unreachable"]] == ["s6"],
                     "the address to be found wrong")
    cluster.wait_healthy()
    wait_until(lambda: get(cluster.http_port("s6"), "/servingz").status == 200, "s6 to have a map")
    wait_until(lambda: get(cluster.http_port("s1"), "/readyz").status == 200, "s1 to be ready")
    assert get(cluster.http_port("s6"), "/readyz").status == 503


def test_a_server_whose_host_is_another_name_for_a_second_servers_is_given_no_slots(cluster):
    # 127.1 is 127.0.0.1, and it is started again with the port of s1.
    twin = cluster.add_server("--host", "127.1", "--bind", "127.0.0.2")
    twin.kill()
    twin.command[twin.command.index("--port") + 1] = str(cluster["s1"].port)
    twin.start()
    cluster.wait_for(lambda status: [s["address"] for s in status["servers"] if s["unreachable"]] == [f"127.1:{cluster['s1'].port}"],
                     "the address to be found wrong")
    assert "cannot be reached" in cluster.gimbal("move", "0-99", "--to", "s6").stderr
    cluster.admin("rebalance")
    assert cluster.server_status("s6")["copies"] == 0


def test_a_rebalance_does_not_wait_for_a_capped_move(cluster):
    load(cluster.client(), ALL_SLOTS, 60_000, value_bytes=1000)
    cluster.add_server()
    cluster.wait_for(lambda status: len(status["servers"]) == 6, "s6 to join")
    cluster.admin("move", "0-500", "--to", "s6", "--max-rate", "1K", "--no-wait")
    assert cluster.admin("rebalance")["moves"]
    assert cluster.tablet(0)["state"] == "moving"


def test_a_rebalance_fails_if_its_moves_never_begin(cluster):
    cluster.add_server()
    plan = wait_until(lambda: cluster.admin("rebalance", "--dry-run")["moves"], "a plan")
    answers = {"/v1/status": cluster.http("/v1/status"), "/v1/rebalance": {"moves": plan}}

    class StalledCoordinator(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            body = json.dumps(answers.get(self.path) or cluster.http(self.path)).encode()
            self.send_response(200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), StalledCoordinator) as stalled:
        threading.Thread(target=stalled.serve_forever, daemon=True).start()
        result = run_gimbal("rebalance", "--at", f"127.0.0.1:{stalled.server_port}")
        stalled.shutdown()
    assert result.returncode == 1 and f"{len(plan)} moves cannot begin" in result.stderr
