"""What `gimbal accept-loss` tells an operator to restore."""

import http.client
import http.server
import threading

from harness import run_gimbal
from harness.process import pause_together
from test_disk import put_back, start, wait_on_disk, write


def cut_the_power(servers):
    pause_together(servers)
    for server in servers:
        server.kill()


def wait_until_all_is_unavailable(cluster, down):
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
    cluster.wait_for(lambda status: all(tablet["all_on_disks"] for tablet in status["tablets"]), "the disks to be read")
    assert "s4 is not back" in cluster.gimbal("recover").stderr

    result = cluster.admin("accept-loss", "0-16383")
    assert (result["lost"], result["unknown"], result["on_disks"]) == ([], [], [[0, 16383]])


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
            if self.command == "POST" and reply.status == 200 and not dropped:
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
