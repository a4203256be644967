"""The tools' writes cannot arrive after the tool has gone on without them."""

import socketserver
import threading
import time

from harness import Connection, run_gimbal


def now_ms():
    return int(time.clock_gettime(time.CLOCK_BOOTTIME) * 1000)


class HangsUpOnTheFirstWrite(socketserver.BaseRequestHandler):
    """A server that owns every slot. It notes when each write came, and its deadline."""

    def handle(self):
        link, deadline = Connection(None, connected=self.request), None
        while True:
            try:
                words = link.read()
            except ConnectionError:
                return
            reply = "+OK"
            if words[:2] == ["CLUSTER", "SLOTS"]:
                reply = f"*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$9\r\n127.0.0.1\r\n:{self.server.server_address[1]}"
            elif words[:2] == ["GIMBAL", "DEADLINE"]:
                deadline = int(words[2]) if words[2:] else deadline
                reply = f":{now_ms()}"
            elif words[0] == "GIMBAL":
                reply = "-ERR unknown subcommand"
            elif words[0] == "SET":
                self.server.writes.append((now_ms(), deadline))
                if len(self.server.writes) == 1:
                    return link.close()
            self.request.sendall(reply.encode() + b"\r\n")


def test_import_repeats_an_unanswered_write_only_after_its_deadline(tmp_path):
    (tmp_path / "commands").write_text("SET k 1\n")
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), HangsUpOnTheFirstWrite) as server:
        server.writes = []
        threading.Thread(target=server.serve_forever).start()
        try:
            result = run_gimbal("import", "--file", tmp_path / "commands",
                                "--servers", f"127.0.0.1:{server.server_address[1]}")
        finally:
            server.shutdown()
    assert result.returncode == 0, result.stderr
    (_, first_deadline), (repeated_at, _) = server.writes[:2]
    assert first_deadline is not None and repeated_at > first_deadline
