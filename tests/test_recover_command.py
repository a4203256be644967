"""What `gimbal recover` says about servers that do not take a rebuilt map, and about slots that are not whole, and how `gimbal accept-loss` dates the disks.

Only a server of format 3 refuses one, so a stand-in for the admin API shows the command a real status, changed to say so.
The story `a-server-without-the-rebuilt-map-is-named` tests that the coordinator says it of the right servers,
and `a-gap-that-stays-is-named` that it names the right slots.
"""

import http.server
import json
import signal
import subprocess
import threading

import pytest
from harness import GIMBAL, run_gimbal, wait_until


def start_a_stand_in(request, status, asked):
    class AdminApi(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            pages = {"/v1/active": {}, "/v1/recover": {"slots": [[0, 16383]]}, "/v1/status": status}
            pages["/v1/accept-loss"] = pages["/v1/recover"]
            body = json.dumps(pages[self.path]).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

    api = http.server.ThreadingHTTPServer(("127.0.0.1", 0), AdminApi)
    request.addfinalizer(api.server_close)
    threading.Thread(target=api.serve_forever, daemon=True).start()
    request.addfinalizer(api.shutdown)
    return f"127.0.0.1:{api.server_port}"


def recover_at_a_stand_in(request, status):
    return run_gimbal("recover", "--at", start_a_stand_in(request, status, []))


def test_recover_names_the_servers_that_lack_the_rebuilt_map_and_fails(request, new_cluster):
    status = new_cluster(servers=3).status()
    assert [server["lacks_rebuilt_map"] for server in status["servers"]] == [False] * 3
    status.update(healthy=False, replicated=False, torn_slots=[[7, 9]])
    status["servers"].sort(key=lambda server: server["name"])
    for server in status["servers"]:
        server["lacks_rebuilt_map"] = server["name"] != "s2"

    done = recover_at_a_stand_in(request, status)
    assert done.returncode == 1
    assert "has not been taken by s1, s3." in done.stderr
    assert "restart each of those, and run this again" in done.stderr
    assert "may not be named again: 7-9\n" in done.stderr


def test_recover_names_the_slots_that_are_not_whole(request, new_cluster):
    status = new_cluster(servers=3).status()
    assert status["torn_slots"] == []
    status.update(replicated=True, torn_slots=[[7, 9], [100, 100]])
    done = recover_at_a_stand_in(request, status)
    assert done.returncode == 0
    assert "these are not whole: 7-9,100-100\n" in done.stdout


def test_a_recovery_that_is_cut_short_names_the_slots_that_are_not_whole(request, new_cluster):
    status = new_cluster(servers=3).status()
    status.update(healthy=False, replicated=False, torn_slots=[[7, 9]])
    status["tablets"][0]["state"] = "unavailable"
    done = recover_at_a_stand_in(request, status)
    assert done.returncode == 1
    assert "unavailable again" in done.stderr
    assert "may not be named again: 7-9\n" in done.stderr


def test_a_recover_that_is_interrupted_names_the_slots_that_are_not_whole(request, new_cluster):
    status, asked = new_cluster(servers=3).status(), []
    status.update(healthy=False, replicated=False, torn_slots=[[7, 9]])
    command = [GIMBAL, "recover", "--at", start_a_stand_in(request, status, asked)]
    recover = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    request.addfinalizer(recover.kill)
    wait_until(lambda: asked.count("/v1/status") > 1, "the command to have read one status")
    recover.send_signal(signal.SIGINT)
    assert "may not be named again: 7-9\n" in recover.communicate()[1]
    assert recover.returncode == 1


@pytest.mark.parametrize("whole_at, partial_at", [(1000, 9000), (9000, 1000)])
def test_accept_loss_dates_a_slot_by_the_older_of_its_two_parts(request, whole_at, partial_at):
    slots = [0, 16383]
    disks = [{"slots": slots, "epoch": 2, "complete": False, "saved_at_ms": partial_at},
             {"slots": slots, "epoch": 1, "complete": True, "saved_at_ms": whole_at}]
    tablet = {"slots": slots, "state": "unavailable", "filling": ["s4"], "donors": ["s1"], "all_on_disks": True, "disks": disks}
    at = start_a_stand_in(request, {"servers": [], "tablets": [tablet]}, [])
    result = json.loads(run_gimbal("accept-loss", "0-16383", "--json", "--at", at).stdout)
    assert (result["on_disks"], result["saved_at_ms"]) == ([slots], 1000)


def test_accept_loss_dates_a_slot_by_a_part_in_the_middle(request):
    slots = [0, 16383]
    disks = [{"slots": slots, "epoch": epoch, "complete": complete, "saved_at_ms": saved_at}
             for epoch, complete, saved_at in [(4, False, 9000), (3, False, 2000), (3, False, 1000), (2, True, 9000), (1, True, 500)]]
    tablet = {"slots": slots, "state": "unavailable", "filling": ["s4"], "donors": ["s1"], "all_on_disks": True, "disks": disks}
    at = start_a_stand_in(request, {"servers": [], "tablets": [tablet]}, [])
    result = json.loads(run_gimbal("accept-loss", "0-16383", "--json", "--at", at).stdout)
    assert (result["on_disks"], result["saved_at_ms"]) == ([slots], 2000)
