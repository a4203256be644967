"""What `gimbal accept-loss` saves, and what it tells an operator to restore."""

import http.client
import http.server
import re
import threading

import pytest

from harness import epochs, key_in, members, pause_together, run_gimbal, wait_until
from test_disk import put_back, start, wait_on_disk, write


def cut_the_power(servers):
    pause_together(servers)
    for server in servers:
        server.kill()


def wait_until_all_is_unavailable(cluster, down):
    cluster.wait_admitted([server for server in cluster.servers if server.name not in down])
    cluster.wait_for(lambda status: all(tablet["state"] == "unavailable" for tablet in status["tablets"]) and all(
        server["state"] == "down" if server["name"] in down else server["state"] == "up" and server["disk"]["present"]
        for server in status["servers"]), "the slots to be given up")


def test_slots_that_are_whole_on_disks_are_not_called_lost(new_cluster):
    cluster = new_cluster(servers=4)
    write(cluster, "saved-value")
    wait_on_disk(cluster, "saved-value")
    cut_the_power(cluster.servers)
    start(cluster.servers[:3])
    wait_until_all_is_unavailable(cluster, down={"s4"})

    def are_the_disks_read(status):
        # A repair that was proposed with s4 before its silence was noticed may have served, for all that the others know.
        doubted = re.findall(r"slots (\d+)-\d+ go from .* to [^:]*s4", cluster["c1"].log())
        return all(sum(disk["complete"] for disk in tablet["disks"]) >= 2
                   and (tablet["all_on_disks"] or str(tablet["slots"][0]) in doubted) for tablet in status["tablets"])

    cluster.wait_for(are_the_disks_read, "the disks to be read")
    assert "s4 is not back" in cluster.gimbal("recover").stderr

    result = cluster.admin("accept-loss", "0-16383")
    assert (result["lost"], result["unknown"], result["on_disks"]) == ([], [], [[0, 16383]])


def test_no_slot_is_given_up_that_was_not_named(new_cluster):
    cluster = new_cluster(servers=3)
    first, last = cluster.tablet(0)["slots"]
    cut_the_power(cluster.servers)
    for server in cluster.servers:
        put_back(cluster, server.name)
    start(cluster.servers)
    wait_until_all_is_unavailable(cluster, down=set())
    for flags in [], ["--dry-run"]:
        refused = cluster.gimbal("accept-loss", "0-0", *flags)
        assert refused.returncode == 1 and f"{first}-{last}" in refused.stderr
    assert cluster.tablet(1)["state"] == "unavailable"
    assert cluster.admin("accept-loss", f"{first}-{last}")["slots"] == [[first, last]]


def test_the_lost_slots_are_named_though_the_reply_to_the_order_is_lost(request, new_cluster):
    cluster = new_cluster(servers=3)
    write(cluster, "saved-value")
    cut_the_power(cluster.servers)
    for server in cluster.servers:
        put_back(cluster, server.name)
    start(cluster.servers)
    wait_until_all_is_unavailable(cluster, down=set())
    dropped = []

    class Relay(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            onward = http.client.HTTPConnection(cluster["c1"].address)
            onward.request(self.command, self.path, body, {"Content-Type": "application/json"})
            reply = onward.getresponse()
            page = reply.read()
            onward.close()
            if b"salvaged" in body and reply.status == 200 and not dropped:
                return dropped.append(page)
            self.send_response(reply.status)
            self.send_header("Content-Length", str(len(page)))
            self.end_headers()
            self.wfile.write(page)

        do_POST = do_GET

    relay = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay)
    request.addfinalizer(relay.server_close)
    threading.Thread(target=relay.serve_forever, daemon=True).start()
    request.addfinalizer(relay.shutdown)
    done = run_gimbal("accept-loss", "0-16383", "--at", f"127.0.0.1:{relay.server_port}")
    assert dropped and "--keep-newer --slots 0-16383" in done.stdout + done.stderr


PAIRS = 500
FIELDS = 2000


def key(name):
    return key_in(0, name)


def pair(number):
    return key(f"x{number}"), key(f"y{number}")


@pytest.fixture
def lost_in_a_move(new_cluster):
    """Slot 0 has lost its old members. The new ones have later writes, and some earlier keys."""
    cluster = new_cluster(servers=6, disks=False)
    client = cluster.client()
    client.pipeline([("SET", key(f"ballast{i}"), "v" * 10_000) for i in range(1000)])
    client.pipeline([("MSET", x, "old", y, "old") for x, y in map(pair, range(PAIRS))])
    tablet = cluster.tablet(0)
    target = cluster.outsiders(tablet)[0]
    cluster.admin("move", "0", "--to", target, "--new-backups", "--ownership-first",
                  "--max-rate", "50K", "--no-wait")
    wait_until(lambda: cluster.tablet(0)["owner"] == target and cluster.tablet(0)["started"],
               "the handover")
    owner = cluster.connect(target)
    assert owner.call("SET", pair(0)[0], "new") == "OK"
    assert owner.call("DEL", pair(1)[0]) == 1
    assert set(owner.pipeline([("HSET", key("hash"), i, "v" * 50) for i in range(FIELDS)])) == {1}
    assert owner.call("RPUSH", key("list"), *range(FIELDS)) == FIELDS
    cut_the_power([cluster[name] for name in members(tablet)])
    cluster.wait_for(lambda status: {tablet["state"] for tablet in status["tablets"]}
                     == {"ok", "unavailable"} and status["tablets"][0]["state"] == "unavailable",
                     "the loss")
    return cluster


def test_writes_above_a_gap_are_saved_and_served_only_when_restored(lost_in_a_move, tmp_path):
    cluster, file = lost_in_a_move, tmp_path / "saved.gimbal"
    result = cluster.admin("accept-loss", "0-16383", "--salvage", file)
    assert result["lost"][0][0] == 0 and result["salvaged"][0]["file"] == str(file)
    cluster.wait_settled()
    client = cluster.client(cluster.tablet(0)["owner"])
    assert client.pipeline([("EXISTS", *pair(i)) for i in range(PAIRS)]) == [0] * PAIRS
    cluster.assert_copies_identical(0, 0)

    client.pipeline([("SET", pair(0)[1], "newest")])
    done = run_gimbal("restore", file, "--no-backup", "--keep-newer", "--slots", "0-16383",
                      "--servers", cluster[cluster.tablet(0)["owner"]].address)
    assert done.returncode == 0, done.stderr
    assert client.pipeline([("MGET", *pair(0)), ("GET", pair(1)[0]), ("HLEN", key("hash"))]) == [
        ["new", "newest"], None, FIELDS]
    assert client.pipeline([("LRANGE", key("list"), 0, -1)]) == [list(map(str, range(FIELDS)))]


def test_no_loss_is_accepted_until_those_writes_are_saved(lost_in_a_move, tmp_path):
    cluster, taken = lost_in_a_move, tmp_path / "taken"
    before = epochs(cluster.status())
    trial = cluster.gimbal("accept-loss", "0-16383", "--dry-run", "--salvage", tmp_path / "never")
    assert "Nothing has changed" in trial.stdout and "would be saved" in trial.stdout
    assert not (tmp_path / "never").exists()

    done = cluster.gimbal("accept-loss", "0-16383", "--salvage", tmp_path / "missing" / "file")
    assert done.returncode == 1 and "the loss is not accepted" in done.stderr
    taken.write_text("an earlier salvage")
    assert cluster.gimbal("accept-loss", "0-16383", "--salvage", taken).returncode != 0
    assert taken.read_text() == "an earlier salvage"
    assert cluster.gimbal("recover").returncode == 1

    def order():
        return cluster.request(cluster["c1"].address, "POST", "/v1/accept-loss",
                               '{"slots": [0, 0]}')
    wait_until(lambda: order()[0].status != 503, "a verdict")
    assert "have not been saved" in order()[1]
    assert epochs(cluster.status()) == before
