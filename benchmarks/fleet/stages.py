"""The stages of a run. Every machine runs each, and does the part that is its own."""

import contextlib
import math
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
SHARE_SERVED_MIN = 0.9


def start(run: Run) -> None:
    phases.start(run.machine, run.system, 0)
    run.meeting.wait_for_all()
    run.balancer.set(True)


def _has_time_for(run: Run, name: str, seconds: int) -> bool:
    if not (has_time := run.has_time_for(WARM_UP_SECONDS + seconds)) and run.machine.is_control:
        run.record({"name": f"{name}, not played"}, f"NOT PLAYED, {name}: it was out of time")
    return has_time


def climb(run: Run) -> None:
    """Raises the rate until two steps in a row fall well short. One stall of a host spoils one."""
    misses, seconds = 0, run.settings.step_seconds
    for rate in run.settings.rates:
        if misses == 2 or not _has_time_for(run, "step", seconds):
            return
        [outcome] = run.under_traffic([("step", rate, seconds)])
        misses = misses + 1 if outcome["share served"] < SHARE_SERVED_MIN else 0
        if outcome["borne"]:
            run.capacity = rate


def hold(run: Run) -> None:
    """If it is not borne, a second one shows whether that was down to a few slow gateways."""
    rate, seconds = run.settings.hold_rate or run.capacity, run.settings.hold_seconds
    if not rate or not _has_time_for(run, "hold", seconds):
        return
    [outcome] = run.under_traffic([("hold", rate, seconds)], reads_back=True)
    if not outcome["borne"] and _has_time_for(run, "second hold", seconds):
        run.under_traffic([("hold, leaving slow gateways", rate, seconds)],
                          flags=["--leave-after", run.settings.leave_after])


def overload(run: Run) -> None:
    """Offers several times the hold's rate, and then shows how soon service is normal again."""
    rate = run.settings.hold_rate or run.capacity
    usual = USUAL_LOAD * rate
    steps = [("before", usual, CALM_SECONDS),
             ("overload", run.settings.overload * rate, run.settings.hold_seconds),
             ("recovery", usual, RECOVERY_SECONDS), ("after", usual, CALM_SECONDS)]
    if usual and _has_time_for(run, "overload", sum(seconds for _, _, seconds in steps)):
        with run.recording_a_history():
            run.under_traffic(steps)


def stop(run: Run) -> None:
    phases.stop(run.machine, run.system, 0)


STAGES: dict[str, Callable[[Run], None]] = {stage.__name__: stage for stage in (
    start, streams, load, operate, climb, hold, overload, verify, stop)}


def play(run: Run, names: list[str]) -> None:
    """No stage takes the time of an overload or a verify that comes after it.

    One may overrun, as in reading back, and the verify then still has all of its time.
    """
    limits = run.settings.limits
    for at, name in enumerate(names):
        set_aside = sum(limits[each] for each in ("overload", "verify") if each in names[at + 1:])
        end = math.inf if name == "verify" else run.began + limits["all"] - set_aside
        run.deadline = run.meeting.gather(
            None, lambda _: min(time.time() + limits.get(name, limits["all"]), end))
        STAGES[name](run)
        if run.machine.is_control:
            with contextlib.suppress(OSError):
                run.machine.save(f"status-after-{name}", run.system.api.call("status"))
        run.meeting.wait_for_all()
