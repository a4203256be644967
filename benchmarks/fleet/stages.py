"""The stages of a run. Every machine runs each, and does the part that is its own."""

from collections.abc import Callable

from ..bad_day import phases
from .copying import copy
from .operations import operate
from .report import line
from .run import Run

CALM_SECONDS = 5
RECOVERY_SECONDS = 10
# Of the capacity, before and after an overload.
USUAL_LOAD = 0.7


def _phase(name: str) -> Callable[[Run], None]:
    return lambda run: phases.PHASES[name](run.machine, run.system, 0)


def load(run: Run) -> None:
    """Writes every record."""
    run.time_on_servers("load", lambda: _phase("load")(run))


def climb(run: Run) -> None:
    """Raises the rate until two steps in a row are not borne. One stall of a host fails a step."""
    misses = 0
    for rate in run.settings.rates:
        if all(run.under_traffic([("step", rate, run.settings.step_seconds)])):
            run.capacity, misses = rate, 0
        elif (misses := misses + 1) == 2:
            return


def hold(run: Run) -> None:
    """Stays at the highest rate that was borne."""
    if run.capacity:
        run.under_traffic([("hold", run.capacity, run.settings.hold_seconds)], reads_back=True)


def overload(run: Run) -> None:
    """Offers several times that, and then shows how soon service is normal again."""
    if usual := USUAL_LOAD * run.capacity:
        run.under_traffic([
            ("before", usual, CALM_SECONDS),
            ("overload", run.settings.overload * run.capacity, run.settings.hold_seconds),
            ("recovery", usual, RECOVERY_SECONDS), ("after", usual, CALM_SECONDS)])


def verify(run: Run) -> None:
    """Reads every record."""
    def conclude(audits: list[dict | None]) -> None:
        sums = {name: sum(each[name] for each in audits if each) for name in ("keys", "faults")}
        run.is_sound &= sums["faults"] == 0
        run.record({"name": "verify", **sums}, f"verify: {line(sums)}")

    run.meeting.gather(run.machine.server and phases.audit(run.machine), conclude)


STAGES: dict[str, Callable[[Run], None]] = {
    "start": _phase("start"), "stream": _phase("stream"), "load": load, "operate": operate,
    "climb": climb, "hold": hold, "overload": overload, "verify": verify, "stop": _phase("stop")}
# Played only when they are named.
OTHER_STAGES = {"copy": copy}
