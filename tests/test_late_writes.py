"""The tools' writes cannot arrive after the tool has gone on without them, or be applied twice."""

import socketserver
import threading
import time

import pytest

from harness import Connection, Error, run_gimbal, slot_of


def now_ms():
    return int(time.clock_gettime(time.CLOCK_BOOTTIME) * 1000)


class OwnsEverySlot(socketserver.BaseRequestHandler):
    """A cluster of one shard. A subclass gives the replies to writes; None hangs up."""

    deadline = None

    def handle(self):
        link = Connection(None, connected=self.request)
        while True:
            try:
                reply = self.reply_to(link.read())
            except ConnectionError:
                reply = None
            if reply is None:
                return link.close()
            self.request.sendall(reply.encode() + b"\r\n")

    def reply_to(self, words):
        if words[:2] == ["GIMBAL", "MAP"]:
            node = f"*1\r\n*3\r\n$9\r\n127.0.0.1\r\n:{self.server.server_address[1]}\r\n"
            return f"*4\r\n:1\r\n*1\r\n*5\r\n:0\r\n:16383\r\n:1\r\n{node}:0\r\n:1\r\n{node}:1\r\n:7"
        if words[:2] == ["GIMBAL", "CLUSTER"]:
            return ":7"
        if words[:2] == ["GIMBAL", "DEADLINE"]:
            self.deadline = int(words[2])
            return f":{now_ms()}"
        if words[:2] == ["GIMBAL", "CLOCK"]:
            return f"*2\r\n:{now_ms()}\r\n:{int(time.time() * 1000)}"
        if words[0] == "INFO":
            info = getattr(self.server, "info", "")
            return f"${len(info)}\r\n{info}"
        return self.write(words) if "SET" in words or "SLOTLOAD" in words else "+OK"


class FakeServer(OwnsEverySlot):
    """Notes when each write came, and its deadline. A write gets the next of `replies`."""

    def write(self, words):
        self.server.writes.append((now_ms(), self.deadline))
        return next(self.server.replies, "+OK")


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
    result, ended_at, writes = run_import(tmp_path, "SET a 1\nSET b 1\n", ["-ERR refused", None])
    assert result.returncode == 1 and "refused" in result.stderr
    assert ended_at > writes[0][1]


class DoubtsTheFirstWrite(OwnsEverySlot):
    """Passes writes on to the owner of the key `k`. After the first it changes that key, and says UNCERTAIN."""

    def write(self, words):
        owner = self.server.owner
        answer = owner.call(*(word.encode("latin-1") for word in words))
        if self.server.change and not isinstance(answer, Error):
            self.server.seen = owner.call("GET", "k")
            owner.call(*self.server.change)
            self.server.change = None
            return "-UNCERTAIN the owner has changed"
        return f"-{answer}" if isinstance(answer, Error) else "+OK"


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


class KnowsOnce(OwnsEverySlot):
    """Notes whether each write had a name. A write gets the next of `replies`."""

    def write(self, words):
        self.server.names.append(counted_from_one(words[2]) if words[0] == "ONCE" else None)
        return next(self.server.replies, "+OK")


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


def counted_from_one(name):
    sequence, born = name.split("@")
    return f"{int(sequence) - 184 * 10**17}@{born}"


def sequences(names):
    return [name and name.split("@")[0] for name in names]


def test_an_import_takes_another_date_only_for_a_write_that_cannot_have_run(tmp_path):
    too_old = ("-UNCERTAIN the slot has forgotten requests this old, so this attempt was not run; "
               "it takes @77")
    names, result = import_with_replies(tmp_path, "SET k 1\n", [too_old])
    assert result.returncode == 0 and names[1:] == ["1@77"]
    names, result = import_with_replies(tmp_path, "SET k 1\n", ["-UNCERTAIN", too_old])
    assert result.returncode == 1 and "forgotten" in result.stderr and names == [names[0]] * 2


def test_an_imports_outcomes_take_only_a_share_of_the_free_memory(tmp_path):
    old_value, info = "$10000\r\n" + "v" * 10_000, "# Memory\r\nused_memory:900000\r\nmaxmemory:1000000\r\n"
    names, result = import_with_replies(tmp_path, "SET k v GET\n" * 6, [old_value] * 4 + ["-UNCERTAIN"], info)
    assert sequences(names) == ["1", "2", "3", None, None]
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
    # A SET with GET is not sure to succeed, so the next one has a request of its own.
    used, result = import_with_replies(tmp_path, "SET k 1 GET\nSET k 2\n", replies)
    assert sequences(used) == names and len(set(used)) == len(set(names))
    assert result.returncode == (1 if error else 0) and (error or "") in result.stderr


def test_an_import_takes_writes_with_and_without_names_of_their_own(new_cluster, tmp_path):
    (tmp_path / "commands").write_text("SETV k a ONCE 1 1\nAPPEND k b\n")
    cluster = new_cluster(servers=3, disks=False)
    result = run_gimbal("import", "--file", tmp_path / "commands", "--servers", cluster["s1"].address)
    assert (result.returncode, cluster.client().call("GET", "k")) == (0, "ab"), result.stderr


@pytest.mark.parametrize("command", ["SADD k", "ZADD k 1", "RPUSH k", "UNLINK"])
def test_an_import_repeats_any_write_under_its_name(tmp_path, command):
    # The fake server knows a write by the word SET.
    names, result = import_with_replies(tmp_path, f"{command} SET\n", ["-UNCERTAIN"])
    assert result.returncode == 0 and sequences(names) == ["1", "1"]


def test_an_import_sends_one_by_one_the_commands_of_a_batch_that_is_refused(tmp_path):
    # As a server of 0.3.0 refuses every batch.
    for count in (1, 3):
        names, result = import_with_replies(tmp_path, "SET k 1\n" * count, ["-ERR syntax error"])
        assert result.returncode == 0 and len(set(names)) == 1 + count


class NotesCommands(OwnsEverySlot):
    def write(self, words):
        return "+OK"

    def reply_to(self, words):
        self.server.commands.extend({"SET", "DEL"} & set(words))
        return super().reply_to(words)


def test_the_removals_of_an_import_share_one_wait_for_the_writes_before_them(tmp_path):
    (tmp_path / "commands").write_text("".join(f"SET new:{i} 1\nDEL old:{i}\n" for i in range(20)))
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), NotesCommands) as server:
        server.commands = []
        threading.Thread(target=server.serve_forever).start()
        try:
            result = run_gimbal("import", "--file", tmp_path / "commands",
                                "--servers", f"127.0.0.1:{server.server_address[1]}")
        finally:
            server.shutdown()
    assert (result.returncode, server.commands) == (0, ["SET"] * 20 + ["DEL"] * 20), result.stderr
