"""A move, a drain, two crashes and some restarts, one after another, under traffic."""

import collections
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence

from harness import COPIES, SLOTS

from ..bad_day.events import start_again
from ..bad_day.machine import holds_by
from ..bad_day.plan import Server
from ..rig.api import finish_command
from ..rig.generator import GENERATOR, RECORD_BYTES
from .progress import Progress, holders, slots_of
from .report import line
from .run import Run

# A status of many servers takes the coordinator some milliseconds.
POLL_SECONDS = 0.2
# A server catches up when this share of its data is new, in values of this size.
CHANGED_SHARE = 1 / 8
CHANGED_VALUE_BYTES = 2000
# The balancer has come to rest when it has begun nothing for this long.
CALM_SECONDS = 5


class Operations:
    """Every machine calls each method, and does the part that is its own."""

    def __init__(self, run: Run) -> None:
        self._run, self._machine, self._api = run, run.machine, run.system.api
        self._crashed: list[Server] = []
        # Only the control machine's are right.
        self._away_since: dict[Server, float] = {}
        self._past_outages: list[tuple[Server, float, float]] = []

    def outages(self) -> list[tuple[Server, float, float]]:
        return self._past_outages + [
            (server, since, time.time()) for server, since in self._away_since.items()]

    def _note_return(self, server: Server) -> None:
        self._past_outages.append((server, self._away_since.pop(server), time.time()))

    def _named(self, names: Sequence[str]) -> list[Server]:
        return [server for server in self._run.plan.servers if server.name in names]

    def _await(self, operation: str, has_ended: Callable[[list[dict]], bool]) -> bool:
        """The status that it did not end in is kept with the results."""
        def holds() -> bool:
            time.sleep(POLL_SECONDS)
            return has_ended(self._api.tablets())

        deadline = self._run.deadline_of(operation)
        with self._run.balancer.unless_it_hinders(operation, deadline):
            if not (ended := holds_by(deadline, holds)):
                self._machine.save(f"unfinished-{operation}", self._api.call("status"))
        return ended

    def _record(self, name: str, ended: bool, figures: dict, **more: object) -> None:
        title = name if ended else f"{name}, which did NOT end"
        self._run.record({"name": f"{title}, by servers", **figures, **more},
                         f"{title}: {line(figures)}")

    def _follow(self, operation: str, slots: Iterable[int], has_arrived: Callable[[dict], bool],
                gone: Sequence[str] = ()) -> None:
        """Only the tablets of these slots count, since in a large cluster others may never rest."""
        progress = Progress(slots, gone)
        ended = self._await(operation, lambda now: all(map(has_arrived, progress.note(now))))
        self._record(operation, ended,
                     progress.figures(self._run.stream, len(self._run.plan.servers)),
                     by_filler=progress.by_filler())

    def _slots_on(self, names: Sequence[str]) -> list[int]:
        return [slot for each in self._api.tablets() if not holders(each).isdisjoint(names)
                for slot in slots_of(each)]

    def rest(self) -> None:
        time.sleep(self._run.settings.hold_seconds / 2)

    def move(self) -> None:
        if self._machine.is_control:
            first, last = self._run.plan.moved_slots
            self._api.call("drain", {"server": "spare", "cancel": True})
            move = self._api.call("moves", {"slots": (first, last), "to": "spare"})["id"]
            self._follow("move", range(first, last + 1), lambda each: each["operation"] != move)
            if (outcome := self._api.call(f"moves/{move}"))["state"] == "overtaken":
                self._machine.note(f"the move was OVERTAKEN: {outcome['why']}")

    def drain(self) -> None:
        if self._machine.is_control:
            slots = self._slots_on(["spare"])
            self._api.call("drain", {"server": "spare"})
            self._follow("drain", slots, lambda each: "spare" not in holders(each))

    def _choose_victims(self, _: list) -> list[str]:
        """The two that share the most data, unless they have some tablet's only complete copies."""
        tablets = self._api.tablets()
        shared: collections.Counter = collections.Counter()
        for each in tablets:
            for backup in each["backups"]:
                shared[frozenset((each["owner"], backup))] += each["bytes"]
        return next((sorted(pair) for pair, _ in shared.most_common() if all(
            {each["owner"], *each["backups"]} - pair - set(each["filling"]) for each in tablets)),
            [])

    def _signal(self, servers: list[Server], number: int) -> None:
        self._away_since |= dict.fromkeys(servers, time.time())
        if self._machine.server in servers:
            self._machine.signal("server", number)

    def crashes(self) -> None:
        names = self._run.meeting.gather(None, self._choose_victims)
        if not names:
            raise OSError("any two crashes would have lost a tablet")
        self._crashed = self._named(names)
        slots = self._slots_on(names) if self._machine.is_control else []
        self._run.meeting.wait_for_all()
        self._signal(self._crashed, signal.SIGKILL)
        if self._machine.is_control:
            self._machine.note(f"{' and '.join(names)} crashed")
            self._follow("crashes", slots, lambda each: (
                holders(each).isdisjoint(names) and each["state"] in ("ok", "moving")), names)

    def bring_back(self) -> None:
        """The crashed servers. With no disk they come back empty."""
        if self._machine.server in self._crashed:
            start_again(self._machine, self._run.system)
        if self._machine.is_control:
            began = time.time()
            ended = self._await("return", lambda _: all(
                map(self._run.system.is_serving, self._crashed)))
            self._record("return", ended, {"took s": time.time() - began})
            for server in self._crashed if ended else ():
                self._note_return(server)

    def restarts(self) -> None:
        """By `gimbal restart`, one at a time. One that is out of time is left to itself."""
        if not self._machine.is_control:
            return
        deadline = self._run.deadline_of("restarts")
        sound = [each for each in self._run.plan.members if each not in self._crashed]
        for server in sound[:self._run.settings.restarts]:
            began = self._away_since[server] = time.time()
            command = self._api.start_command("restart", server.name)
            ended = holds_by(deadline, lambda: command.poll() is not None)
            self._record(f"restart of {server.name}", ended, {"took s": time.time() - began})
            if not ended:
                command.kill()
                return
            self._note_return(server)
            finish_command(command)

    def settle(self) -> None:
        """Until the servers that came back have their shares again."""
        if not self._machine.is_control:
            return
        progress, busy_at = Progress(range(SLOTS), ()), time.time()

        def is_calm() -> bool:
            nonlocal busy_at
            time.sleep(POLL_SECONDS)
            if any(each["state"] != "ok" for each in progress.note(self._api.tablets())):
                busy_at = time.time()
            return time.time() - busy_at > CALM_SECONDS

        ended = holds_by(self._run.deadline_of("settle"), is_calm)
        self._record("settle", ended,
                     progress.figures(self._run.stream, len(self._run.plan.servers)),
                     by_filler=progress.by_filler())

    def _write(self, size: float, away: list[Server]) -> None:
        """Each of the other servers' machines writes its part."""
        plan = self._run.plan
        writers = [each for each in plan.members if each not in away + self._crashed]
        if self._machine.server in writers:
            first, end = ((writers.index(self._machine.server) + step) * SLOTS // len(writers)
                          for step in (0, 1))
            subprocess.run(list(map(str, [
                GENERATOR, "bench", "--servers", f"{self._machine.address}:{plan.server_port}",
                "--range", f"1-{SLOTS - 1},keys={int(size / CHANGED_VALUE_BYTES)}",
                "--value-size", CHANGED_VALUE_BYTES, "--only", f"{first}-{end - 1}", "--load",
                "--duration", 0, "--timeout", 30])), capture_output=True, check=True)
        self._run.meeting.wait_for_all()

    def catch_up(self) -> None:
        """Of a server that is paused, and in maintenance so that it is not replaced meanwhile."""
        def choose(parts: list) -> str:
            name = self._choose_victims(parts)[0]
            self._api.call("maintenance", {"name": name})
            return name

        plan, name = self._run.plan, self._run.meeting.gather(None, choose)
        away, written = self._named([name]), CHANGED_SHARE * plan.records * RECORD_BYTES
        self._signal(away, signal.SIGSTOP)
        time.sleep(2)
        self._write(written, away)
        if self._machine.server in away:
            self._machine.signal("server", signal.SIGCONT)
        if self._machine.is_control:
            began, missed = time.time(), written * COPIES / len(plan.members)
            ended = self._await("catch-up", lambda tablets: not any(
                name in (*each["filling"], *each["absentees"]) for each in tablets))
            self._record("catch-up", ended, {"took s": time.time() - began, "MB": missed / 1e6,
                                             "limit s": missed / self._run.stream})
            self._api.call("maintenance", {"name": name, "end": True})
            self._note_return(away[0])


def operate(run: Run) -> None:
    """At --rate, with a history that is judged afterwards."""
    operations = Operations(run)
    steps = {"rest": operations.rest, "catch-up": operations.catch_up, "move": operations.move,
             "drain": operations.drain, "crashes": operations.crashes,
             "return": operations.bring_back, "restarts": operations.restarts,
             "settle": operations.settle}
    with run.recording_a_history(operations.outages):
        run.under_traffic([(name, run.plan.rate, steps[name]) for name in run.settings.operations],
                          reads_back=True)
