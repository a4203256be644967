"""`gimbal drain` says that a server is empty only if a map shows it, or there never was one."""

import http.server
import json
import threading

import pytest

from harness import run_gimbal


def status(has_map, copies=None):
    servers = [] if copies is None else [{"name": "s3", "state": "draining", "copies": copies}]
    return {"servers": servers, "tablets": [{"state": "ok"}] if has_map else []}


def drain(before, *after):
    """The coordinator gives `before` until it has the order, and then each of `after` in turn."""
    statuses = [before]

    class Coordinator(http.server.BaseHTTPRequestHandler):
        def answer(self, body):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            text = json.dumps(body).encode()
            head = b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n" % len(text)
            self.wfile.write(head + text)

        def do_GET(self):
            moves_on = self.path == "/v1/status" and len(statuses) > 1
            self.answer(statuses.pop(0) if moves_on else statuses[0])

        def do_POST(self):
            statuses[:] = after
            self.answer({})

    with http.server.HTTPServer(("127.0.0.1", 0), Coordinator) as coordinator:
        threading.Thread(target=coordinator.serve_forever, daemon=True).start()
        done = run_gimbal("drain", "s3", "--at", f"127.0.0.1:{coordinator.server_port}")
        coordinator.shutdown()
    return done


LOST = {
    "while_it_waits": [status(True, 9), status(True, 9), status(False)],
    "right_after_the_order": [status(True, 9), status(False)],
    "with_the_server_listed": [status(True, 9), status(True, 9), status(False, 0)],
    "after_a_late_init": [status(False, 0), status(True, 9), status(False)],
}
EMPTY = {
    "drained": [status(True, 9), status(True, 9), status(True, 0)],
    "replaced_and_forgotten": [status(True, 9), status(True, 9), status(True)],
    "before_init": [status(False, 0), status(False, 0)],
}


@pytest.mark.parametrize("case", LOST)
def test_a_drain_fails_if_the_map_is_lost(case):
    done = drain(*LOST[case])
    assert done.returncode == 1 and "s3 may still hold data" in done.stderr


@pytest.mark.parametrize("case", EMPTY)
def test_a_drain_ends_when_the_server_is_empty(case):
    done = drain(*EMPTY[case])
    assert done.returncode == 0 and "s3 holds nothing" in done.stdout
