"""A move, a drain, two crashes and some restarts, one after another, under traffic."""

import signal
import time
from collections.abc import Callable

from ..bad_day.events import EVENTS, RESTARTS, Interval, start_again
from ..bad_day.history import History
from ..bad_day.machine import holds_by
from ..bad_day.plan import Server
from .run import Run

REST_SECONDS = 10
# A status of many servers takes the coordinator some milliseconds.
POLL_SECONDS = 0.4


class Operations:
    """Every machine calls each method, and does the part that is its own."""

    def __init__(self, run: Run) -> None:
        self._run, self._machine, self._system = run, run.machine, run.system
        self._crashed: list[Server] = []
        self._crashed_at = 0.0
        self.outages: list[tuple[Server, float, float]] = []

    def transfer(self, name: str) -> None:
        when = Interval(name, time.time(), time.time() + self._run.settings.operation_seconds)
        EVENTS[name].play(self._machine, self._system, when)

    def _await(self, what: str, condition: Callable[[], bool]) -> None:
        def holds() -> bool:
            time.sleep(POLL_SECONDS)
            return condition()

        began = time.time()
        ended = holds_by(began + self._run.settings.operation_seconds, holds)
        seconds = time.time() - began
        self._machine.note(f"{what} {'after' if ended else 'NOT within'} {seconds:.1f} s")

    def _tablets_of(self, servers: list[Server]) -> list[dict]:
        names = {server.name for server in servers}
        return [each for each in self._system.api.tablets()
                if names & {each["owner"], *each["backups"]}]

    def _choose_victims(self, _: list) -> list[str]:
        """Two members of one tablet, such that no tablet has its only complete copies on them."""
        tablets = self._system.api.tablets()
        for tablet in tablets:
            pair = {tablet["owner"], *tablet["backups"][:1]}
            if all({each["owner"], *each["backups"]} - pair - set(each["filling"])
                   for each in tablets):
                return sorted(pair)
        return []

    def crash(self) -> None:
        """Only the tablets that they held count, since in a large cluster others may never rest."""
        names = self._run.meeting.gather(None, self._choose_victims)
        self._crashed = [server for server in self._run.plan.servers if server.name in names]
        held = self._tablets_of(self._crashed) if self._machine.is_control else []
        self._run.meeting.gather(None, lambda _: None)
        self._crashed_at = time.time()
        if self._machine.server in self._crashed:
            self._machine.signal("server", signal.SIGKILL)
        if self._machine.is_control:
            slots = [each["slots"] for each in held]
            self._await(f"the tablets of {' and '.join(names) or 'NO SERVER'} were whole", lambda: (
                not self._tablets_of(self._crashed) and all(
                    each["state"] in ("ok", "moving") for each in self._system.api.tablets(slots))))

    def _come_back(self, servers: list[Server], since: float) -> None:
        for server in (each for each in servers if each == self._machine.server):
            start_again(self._machine, self._system)
            self._await(f"{server.name} was ready", lambda: self._system.is_serving(server))
        self._run.meeting.gather(None, lambda _: None)
        self.outages += [(each, since, time.time()) for each in servers]

    def bring_back(self) -> None:
        self._come_back(self._crashed, self._crashed_at)

    def restart(self) -> None:
        for server in [each for each in self._run.plan.members
                       if each not in self._crashed][:RESTARTS]:
            began = time.time()
            if self._machine.server == server:
                self._machine.signal("server", signal.SIGTERM)
            self._come_back([server], began)


def operate(run: Run) -> None:
    """At --rate, with a history that is judged afterwards."""
    history = History(run.machine, []) if run.machine.is_control else None
    operations, rate = Operations(run), run.plan.rate
    run.under_traffic([
        ("rest", rate, min(REST_SECONDS, run.settings.hold_seconds)),
        ("move", rate, lambda: operations.transfer("move")),
        ("drain", rate, lambda: operations.transfer("drain")),
        ("crashes", rate, operations.crash), ("return", rate, operations.bring_back),
        ("restarts", rate, operations.restart)], reads_back=True)
    if history:
        verdict = history.judge(operations.outages)
        run.is_sound &= verdict == "passed"
        run.record({"name": "history", "verdict": verdict}, f"gimbal check {verdict}")
