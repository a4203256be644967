"""The stages of a run. Every machine runs each, and does the part that is its own."""

import contextlib
import time
from collections.abc import Callable

from ..bad_day import phases
from .operations import operate
from .records import load, verify
from .run import WARM_UP_SECONDS, Run
from .streams import streams

CALM_SECONDS = 5
RECOVERY_SECONDS = 10
# Of the capacity, before and after an overload.
USUAL_LOAD = 0.7


def start(run: Run) -> None:
    phases.start(run.machine, run.system, 0)
    run.meeting.wait_for_all()
    run.balancer.set(True)


def _has_time_for(run: Run, name: str, seconds: int) -> bool:
    if not (has_time := run.has_time_for(WARM_UP_SECONDS + seconds)) and run.machine.is_control:
        run.record({"name": f"{name}, not played"}, f"NOT PLAYED, {name}: it was out of time")
    return has_time


def _bears(run: Run, name: str, rate: float, seconds: int, reads_back: bool = False) -> bool:
    """A rate that is not borne while the balancer is at work is played again without it."""
    if not _has_time_for(run, name, seconds):
        return False
    [outcome] = run.under_traffic([(name, rate, seconds)], reads_back)
    if outcome["balanced"] and not outcome["borne"] and _has_time_for(run, name, seconds):
        run.balancer.set(False, "it was at work while that rate was not borne")
        [outcome] = run.under_traffic([(f"{name} with no balancer", rate, seconds)], reads_back)
        run.balancer.set(True, "that rate has been played again")
    return outcome["borne"]


def climb(run: Run) -> None:
    """Raises the rate until two steps in a row are not borne. One stall of a host fails a step."""
    misses = 0
    for rate in run.settings.rates:
        if _bears(run, "step", rate, run.settings.step_seconds):
            run.capacity, misses = rate, 0
        elif (misses := misses + 1) == 2:
            return


def hold(run: Run) -> None:
    """Stays at the highest rate that was borne."""
    if run.capacity:
        _bears(run, "hold", run.capacity, run.settings.hold_seconds, reads_back=True)


def overload(run: Run) -> None:
    """Offers several times that, and then shows how soon service is normal again."""
    usual = USUAL_LOAD * run.capacity
    steps = [("before", usual, CALM_SECONDS),
             ("overload", run.settings.overload * run.capacity, run.settings.hold_seconds),
             ("recovery", usual, RECOVERY_SECONDS), ("after", usual, CALM_SECONDS)]
    if usual and _has_time_for(run, "overload", sum(seconds for _, _, seconds in steps)):
        run.under_traffic(steps)


def stop(run: Run) -> None:
    phases.stop(run.machine, run.system, 0)


STAGES: dict[str, Callable[[Run], None]] = {stage.__name__: stage for stage in (
    start, streams, load, operate, climb, hold, overload, verify, stop)}


def play(run: Run, names: list[str]) -> None:
    """No stage takes the time of an overload or a verify that comes after it."""
    limits = run.settings.limits
    for at, name in enumerate(names):
        set_aside = sum(limits[each] for each in ("overload", "verify") if each in names[at + 1:])
        end = run.began + limits["all"] - set_aside
        run.deadline = run.meeting.gather(
            None, lambda _: min(time.time() + limits.get(name, limits["all"]), end))
        STAGES[name](run)
        if run.machine.is_control:
            with contextlib.suppress(OSError):
                run.machine.save(f"status-after-{name}", run.system.api.call("status"))
        run.meeting.wait_for_all()
