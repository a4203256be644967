"""A server is sent far more than it can take, in the middle of a move."""

import collections
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import PORT, Ballast, Connection, Error, epochs, key_in, members, tablet_at, wait_until
from harness.process import PATIENCE


MIB = 2**20
# A shard holds at most 64 MiB of requests, and 1 MiB for one connection. These offer 400 at once.
WRITERS, PIPELINE, PADDING = 100, 64, b"." * 65536


class Writer:
    """Adds fields to a hash of its own, so that each write leaves a trace."""

    def __init__(self, connection, key):
        self.connection, self.key = connection, key
        self.fields = collections.defaultdict(set)  # By the reply's error code, or "OK".
        self.sent, self.refusals = 0, set()

    def write_until(self, stop):
        with self.connection:
            while not stop.is_set():
                names = [str(self.sent + n) for n in range(PIPELINE)]
                self.sent += PIPELINE
                replies = self.connection.pipeline(
                    [("HSET", self.key, name, 1, "padding", PADDING) for name in names])
                self.refusals |= {reply for reply in replies if isinstance(reply, Error)}
                for name, reply in zip(names, replies):
                    self.fields[reply.code if isinstance(reply, Error) else "OK"].add(name)

    def assert_replies_were_true(self, cluster):
        assert set(self.fields) <= {"OK", "TRYAGAIN", "UNCERTAIN"}
        stored = set(cluster.call_all([("HKEYS", self.key)])[0]) - {"padding"}
        assert self.fields["OK"] <= stored <= self.fields["OK"] | self.fields["UNCERTAIN"]


def memory_of(cluster, name, line):
    status = Path(f"/proc/{cluster[name].pid}/status").read_text()
    return int(re.search(rf"{line}:\s*(\d+) kB", status)[1]) * 1024


def connect_to_owner(cluster, name, key):
    with Connection(PORT, cluster.network.connect(name, PORT)) as connection:
        reply = connection.call("HDEL", key, "padding")
    port = int(reply.rpartition(":")[2]) if isinstance(reply, Error) else PORT
    return Connection(port, cluster.network.connect(name, port, timeout=PATIENCE))


@pytest.mark.parametrize("victim", ["target", "source"])
def test_overload_mid_move_is_refused_and_ejects_nobody(cluster, victim):
    tablet = cluster.wait_healthy()["tablets"][0]
    slots = (tablet["slots"][0], sum(tablet["slots"]) // 2)
    target = next(name for name in cluster.server_names if name not in members(tablet))
    ballast, load = Ballast(cluster, slots), cluster.load()
    # So that the owner falls behind however fast the machine is.
    cluster.network.throttle(tablet["backups"][0], 200)
    move = ["move", "{}-{}".format(*slots), "--to", target, "--ownership-first"]
    cluster.admin(*move, "--max-rate", "1K", "--no-wait")
    before = cluster.wait_for(
        lambda status: all(t["started"] for t in status["tablets"])
        and tablet_at(status, slots[0])["owner"] == target, "the handover")

    name, slot = (target, slots[0]) if victim == "target" else (tablet["owner"], slots[1] + 1)
    keys = [key_in(slot, number) for number in range(WRITERS)]
    writers = [Writer(connect_to_owner(cluster, name, key), key) for key in keys]
    memory_before, stop = memory_of(cluster, name, "VmRSS"), threading.Event()
    with ThreadPoolExecutor(WRITERS) as pool:
        floods = [pool.submit(writer.write_until, stop) for writer in writers]
        try:
            wait_until(lambda: all(writer.sent > 2 * PIPELINE for writer in writers), "two rounds")
            assert epochs(cluster.status()) == epochs(before)
            cluster.admin(*move)
        finally:
            stop.set()
    for flood in floods:
        flood.result()

    counts = {code: sum(len(writer.fields[code]) for writer in writers) for code in ("OK", "TRYAGAIN")}
    grown = memory_of(cluster, name, "VmHWM") - memory_before
    print(counts, f"grew by {grown // MIB} MiB")
    assert all(counts.values())
    assert any("too many requests" in why for writer in writers for why in writer.refusals)
    assert grown < 300 * MIB
    assert tablet_at(cluster.wait_healthy(), slots[0])["owner"] == target
    for coordinator in cluster.coordinator_names:
        assert not re.findall(r".*(?:is down|repair:).*",
                              cluster[coordinator].log())
    for writer in writers:
        writer.assert_replies_were_true(cluster)
    load.assert_promises_kept()
    ballast.assert_intact()
