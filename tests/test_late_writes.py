"""The tools' writes cannot arrive after the tool has gone on without them, or be applied twice."""

import socketserver
import threading
import time

import pytest

from harness import Connection, Error, run_gimbal, slot_of


def now_ms():
    return int(time.clock_gettime(time.CLOCK_BOOTTIME) * 1000)


class FakeServer(socketserver.BaseRequestHandler):
    """It owns every slot, and notes when each write came, and its deadline. A write gets the next of `replies`; None hangs up."""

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
                if (reply := next(self.server.replies, "+OK")) is None:
                    return link.close()
            self.request.sendall(reply.encode() + b"\r\n")


def run_import(tmp_path, commands, replies):
    (tmp_path / "commands").write_text(commands)
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), FakeServer) as server:
        server.writes, server.replies = [], iter(replies)
        threading.Thread(target=server.serve_forever).start()
        try:
            result = run_gimbal("import", "--file", tmp_path / "commands",
                                "--servers", f"127.0.0.1:{server.server_address[1]}")
            return result, now_ms(), server.writes
        finally:
            server.shutdown()


def test_import_repeats_an_unanswered_write_only_after_its_deadline(tmp_path):
    result, _, writes = run_import(tmp_path, "SET k 1\n", [None])
    assert result.returncode == 0, result.stderr
    (_, first_deadline), (repeated_at, _) = writes[:2]
    assert first_deadline is not None and repeated_at > first_deadline


def test_import_stops_at_an_error_only_after_the_deadline_of_its_other_writes(tmp_path):
    result, ended_at, writes = run_import(tmp_path, "SET a 1\nSET b 1\n", ["-OOM no room", None])
    assert result.returncode == 1 and "OOM" in result.stderr
    assert ended_at > writes[0][1]


class DoubtsTheFirstWrite(socketserver.BaseRequestHandler):
    """Passes writes on to the owner of the key `k`. After the first it changes that key, and says UNCERTAIN."""

    def handle(self):
        link, owner = Connection(None, connected=self.request), self.server.owner
        while True:
            try:
                words = link.read()
            except ConnectionError:
                return link.close()
            if words[:2] == ["CLUSTER", "SLOTS"]:
                reply = f"*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$9\r\n127.0.0.1\r\n:{self.server.server_address[1]}"
            elif words[0] == "GIMBAL":
                reply = "-ERR unknown subcommand"
            elif "SLOTLOAD" not in words and words[0] not in ("SET", "ONCE"):
                reply = "+OK"
            else:
                answer = owner.call(*(word.encode("latin-1") for word in words))
                reply = f"-{answer}" if isinstance(answer, Error) else "+OK"
                if self.server.change and not isinstance(answer, Error):
                    self.server.seen = owner.call("GET", "k")
                    owner.call(*self.server.change)
                    self.server.change, reply = None, "-UNCERTAIN the owner has changed"
            self.request.sendall(reply.encode() + b"\r\n")


def value_after_a_repeat(cluster, change, *tool):
    owner = cluster.connect(cluster.tablet(slot_of("k"))["owner"])
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), DoubtsTheFirstWrite) as server:
        server.owner, server.change, server.seen = owner, change, None
        threading.Thread(target=server.serve_forever).start()
        try:
            result = run_gimbal(*tool, "--servers", f"127.0.0.1:{server.server_address[1]}")
        finally:
            server.shutdown()
    assert (result.returncode, server.seen) == (0, "loaded"), result.stderr
    return owner.call("GET", "k")


def test_a_restore_that_repeats_a_write_undoes_no_later_one(new_cluster, tmp_path):
    cluster, backup = new_cluster(servers=3, disks=False), tmp_path / "backup"
    assert cluster.client().call("SET", "k", "loaded") == "OK"
    assert run_gimbal("backup", backup, "--servers", cluster["s1"].address).returncode == 0
    assert value_after_a_repeat(cluster, ("DEL", "k"), "restore", backup, "--keep-existing") is None
    assert value_after_a_repeat(cluster, ("SET", "k", "later"), "restore", backup) == "later"


def test_an_import_of_a_file_that_repeats_a_write_undoes_no_later_one(new_cluster, tmp_path):
    (tmp_path / "commands").write_text("SET k loaded\n")
    cluster = new_cluster(servers=3, disks=False)
    assert value_after_a_repeat(cluster, ("SET", "k", "later"), "import", "--file", tmp_path / "commands") == "later"


class KnowsOnce(socketserver.BaseRequestHandler):
    """It owns every slot, and notes whether each write had a name. A write gets the next of `replies`."""

    def handle(self):
        link = Connection(None, connected=self.request)
        while True:
            try:
                words = link.read()
            except ConnectionError:
                return link.close()
            reply = "+OK"
            if words[:2] == ["CLUSTER", "SLOTS"]:
                reply = f"*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$9\r\n127.0.0.1\r\n:{self.server.server_address[1]}"
            elif words[0] == "GIMBAL" or words == ["ONCE"]:
                reply = "-ERR wrong number of arguments"
            elif words[0] == "INFO":
                reply = f"${len(self.server.info)}\r\n{self.server.info}"
            elif "SET" in words:
                self.server.names.append(words[2] if words[0] == "ONCE" else None)
                reply = next(self.server.replies, "+OK")
            self.request.sendall(reply.encode() + b"\r\n")


def import_with_replies(tmp_path, commands, replies, info=""):
    """Returns the names that the writes had, and the tool's result."""
    (tmp_path / "commands").write_text(commands)
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), KnowsOnce) as server:
        server.names, server.replies, server.info = [], iter(replies), info
        threading.Thread(target=server.serve_forever).start()
        try:
            result = run_gimbal("import", "--file", tmp_path / "commands",
                                "--servers", f"127.0.0.1:{server.server_address[1]}")
        finally:
            server.shutdown()
    return server.names, result


def test_an_imports_outcomes_take_only_a_share_of_the_free_memory(tmp_path):
    old_value, info = "$10000\r\n" + "v" * 10_000, "# Memory\r\nused_memory:900000\r\nmaxmemory:1000000\r\n"
    names, result = import_with_replies(tmp_path, "SET k v GET\n" * 6, [old_value] * 4 + ["-UNCERTAIN"], info)
    assert names == ["1", "2", "3", None, None]
    assert result.returncode == 1 and "UNCERTAIN" in result.stderr


@pytest.mark.parametrize("replies, names, error", [
    # It waits for the outcome of the first write to make room for the second.
    (["+OK", "-OOM", "-OOM", "-OOM"], ["1", "2", None, None, None], None),
    # It has left no outcome to wait for.
    (["-OOM", "-OOM"], ["1", None], "OOM"),
    (["-OOM", "-UNCERTAIN"], ["1", None], "UNCERTAIN"),
    (["-UNCERTAIN", "-OOM"], ["1", "1", "1", None], None),
])
def test_an_import_that_is_short_of_memory_drops_its_names_and_then_repeats_nothing(tmp_path, replies, names, error):
    used, result = import_with_replies(tmp_path, "SET k 1\nSET k 2\n", replies)
    assert used == names
    assert result.returncode == (1 if error else 0) and (error or "") in result.stderr
