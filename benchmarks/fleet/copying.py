"""How long a move, a drain, a catch-up and a repair take, beside what bare streams would need."""

import collections
import json
import signal
import statistics
import subprocess
import time
from collections.abc import Callable, Sequence

from harness import COPIES, SLOTS

from ..bad_day.machine import holds_by
from ..bad_day.plan import SERVER_PORTS, Server
from ..rig.generator import GENERATOR, RECORD_BYTES
from .report import line
from .run import Run

PORT_OFFSET = SERVER_PORTS + 21
STREAM_SECONDS = 5
# The move's target has at least as many donors.
STREAMS_INTO_ONE = 3
POLL_SECONDS = 0.15
# A server comes back when this share of its data is new, in values of this size.
CHANGED_SHARE = 1 / 8
CHANGED_VALUE_BYTES = 2000


class Progress:
    """Follows the tablets that fill, by the coordinator's status."""

    def __init__(self) -> None:
        self.began = time.time()
        self._bytes: dict[tuple[str, int], int] = {}
        self._last_copies: dict[str, dict[int, int]] = collections.defaultdict(dict)
        self._donors: set[str] = set()
        self._filled_until: dict[str, float] = {}
        self._one_copy_until = 0.0

    def note(self, tablets: list[dict], gone: set[str]) -> None:
        now = time.time() - self.began
        for each in (each for each in tablets if each["filling"] and not each["queued"]):
            first, filling = each["slots"][0], set(each["filling"])
            holders = {each["owner"], *each["backups"], *each["donors"]} - filling - gone
            self._donors |= holders
            for name in filling:
                self._bytes[name, first] = max(self._bytes.get((name, first), 0), each["bytes"])
                self._filled_until[name] = now
            if len(holders) == 1:
                self._one_copy_until = now
                self._last_copies[min(holders)][first] = self._bytes[min(filling), first]

    def figures(self, stream: float, servers: int) -> dict:
        """A limit is the bytes over one stream for each server at the narrower end."""
        ends = sorted(self._filled_until.values()) or [0]
        size = sum(self._bytes.values())
        last_copies = max((sum(each.values()) for each in self._last_copies.values()), default=0)
        narrower = max(min(len(self._donors), len(self._filled_until)), 1)
        figures = {"took s": time.time() - self.began, "MB": size / 1e6,
                   "limit s": max(size / narrower, last_copies) / stream,
                   "with all servers s": size / servers / stream, "donors": len(self._donors),
                   "fillers": len(self._filled_until), "half s": ends[(len(ends) - 1) // 2],
                   "90% s": ends[-(-len(ends) * 9 // 10) - 1], "the last s": ends[-1]}
        if last_copies:
            figures |= {"two copies s": self._one_copy_until, "their limit s": last_copies / stream}
        return figures


class Copying:
    """Every machine calls each method, and does the part that is its own."""

    def __init__(self, run: Run) -> None:
        self._run, self._machine, self._api = run, run.machine, run.system.api
        self._port = run.plan.server_port + PORT_OFFSET
        self._stream = 0.0

    def _streams(self, pairs: list[tuple[Server, Server]]) -> list[float]:
        """From the first of each pair to the second, all at once. In bytes a second."""
        for at, (_, receiver) in enumerate(pairs):
            if receiver == self._machine.server:
                self._machine.launch(f"iperf3-{at}", "iperf3", "--server", "--one-off",
                                     "--port", self._port + at % STREAMS_INTO_ONE)
        time.sleep(1)
        self._run.meeting.gather(None, lambda _: None)
        rate = None
        for at, (sender, receiver) in enumerate(pairs):
            if sender == self._machine.server:
                done = subprocess.run(
                    ["iperf3", "--client", receiver.host, f"--time={STREAM_SECONDS}", "--json",
                     f"--port={self._port + at % STREAMS_INTO_ONE}"], capture_output=True)
                received = json.loads(done.stdout)["end"].get("sum_received")
                rate = received and received["bits_per_second"] / 8
        return self._run.meeting.gather(rate, lambda rates: sorted(filter(None, rates)))

    def rest(self) -> None:
        """Whatever was copied meanwhile would slow the streams, and so flatter every limit."""
        if self._machine.is_control:
            self._api.call("balancer", {"on": False})
            self._await(lambda tablets: all(each["state"] == "ok" for each in tablets))
            time.sleep(STREAM_SECONDS)

    def _await(self, has_ended: Callable[[list[dict]], bool]) -> bool:
        def holds() -> bool:
            time.sleep(POLL_SECONDS)
            return has_ended(self._api.tablets())

        return holds_by(time.time() + self._run.settings.operation_seconds, holds)

    def streams(self) -> None:
        members, spare = self._run.plan.members, self._run.plan.spare
        pairs = self._streams(list(zip(members[::2], members[1::2])))
        into_one = self._streams([(each, spare) for each in members[:STREAMS_INTO_ONE]])
        self._stream = statistics.median(pairs)
        if self._machine.is_control:
            self._record("streams", {
                "median MB/s": self._stream / 1e6, "slowest": pairs[0] / 1e6,
                "fastest": pairs[-1] / 1e6, "three into the spare": sum(into_one) / 1e6})

    def _record(self, name: str, figures: dict) -> None:
        self._run.record({"name": f"{name}, by servers", **figures}, f"{name}: {line(figures)}")

    def _follow(self, name: str, has_ended: Callable[[list[dict]], bool],
                gone: Sequence[str] = ()) -> None:
        def note(tablets: list[dict]) -> bool:
            progress.note(tablets, set(gone))
            return has_ended(tablets)

        progress = Progress()
        ended = self._await(note)
        self._record(name if ended else f"{name}, which did NOT end",
                     progress.figures(self._stream, len(self._run.plan.servers)))

    def move(self) -> None:
        if self._machine.is_control:
            self._api.call("drain", {"server": "spare", "cancel": True})
            move = self._api.call("moves", {"slots": self._run.plan.moved_slots, "to": "spare"})
            self._follow("move", lambda tablets: all(
                each["operation"] != move["id"] for each in tablets))

    def drain(self) -> None:
        if self._machine.is_control:
            self._api.call("drain", {"server": "spare"})
            self._follow("drain", lambda tablets: not any(
                "spare" in (each["owner"], *each["backups"], *each["donors"]) for each in tablets))

    def _choose_a_team(self, _: list) -> list[str]:
        """The one whose tablets hold the most."""
        held: collections.Counter = collections.Counter()
        for each in self._api.tablets():
            held[tuple(sorted([each["owner"], *each["backups"]]))] += each["bytes"]
        return list(held.most_common(1)[0][0])

    def _signal(self, names: list[str], number: int) -> None:
        if self._machine.server and self._machine.server.name in names:
            self._machine.signal("server", number)

    def _write(self, size: float, away: list[str]) -> None:
        """Each of the other servers' machines writes its part."""
        plan = self._run.plan
        writers = [each for each in plan.members if each.name not in away]
        if self._machine.server in writers:
            first, end = ((writers.index(self._machine.server) + step) * SLOTS // len(writers)
                          for step in (0, 1))
            subprocess.run(list(map(str, [
                GENERATOR, "bench", "--servers", f"{self._machine.address}:{plan.server_port}",
                "--range", f"1-{SLOTS - 1},keys={int(size / CHANGED_VALUE_BYTES)}",
                "--value-size", CHANGED_VALUE_BYTES, "--only", f"{first}-{end - 1}", "--load",
                "--duration", 0, "--timeout", 30])), capture_output=True, check=True)
        self._run.meeting.gather(None, lambda _: None)

    def catch_up(self) -> None:
        """Of a server that is paused, and in maintenance so that it is not replaced meanwhile."""
        def choose(parts: list) -> list[str]:
            name = self._choose_a_team(parts)[0]
            self._api.call("maintenance", {"name": name})
            return [name]

        plan, away = self._run.plan, self._run.meeting.gather(None, choose)
        self._signal(away, signal.SIGSTOP)
        time.sleep(2)
        written = CHANGED_SHARE * plan.records * RECORD_BYTES
        self._write(written, away)
        self._signal(away, signal.SIGCONT)
        if self._machine.is_control:
            began, missed = time.time(), written * COPIES / len(plan.members)
            ended = self._await(lambda tablets: not any(
                away[0] in (*each["filling"], *each["absentees"]) for each in tablets))
            self._record("catch-up" if ended else "catch-up, which did NOT end", {
                "took s": time.time() - began, "MB": missed / 1e6,
                "limit s": missed / self._stream})
            self._api.call("maintenance", {"name": away[0], "end": True})

    def crashes(self) -> None:
        crashed = self._run.meeting.gather(None, self._choose_a_team)[:2]
        self._signal(crashed, signal.SIGKILL)
        if self._machine.is_control:
            self._follow("two crashes", lambda tablets: not any(
                {each["owner"], *each["backups"], *each["donors"]} & set(crashed)
                for each in tablets), crashed)


def copy(run: Run) -> None:
    """At --rate. The crashed servers stay dead."""
    copying, rate = Copying(run), run.plan.rate
    steps = {"crashes": copying.crashes, "move": copying.move, "drain": copying.drain,
             "catch-up": copying.catch_up}
    run.under_traffic([("rest", rate, copying.rest), ("streams", rate, copying.streams),
                       *((name, rate, steps[name]) for name in run.settings.copies)],
                      reads_back=True)
