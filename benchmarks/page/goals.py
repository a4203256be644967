"""Judges results against the goals. Nothing else decides what the page marks as a miss."""

import collections
import re
import statistics

from ..move.cells import Cell
from ..move.report import WORST_STRETCH_MAX
from .sections import MIXES

LATE_PERCENT_MAX = 0.1
P50_MAX, P99_MAX = 1000, 3000
RELIEF_SECONDS_MAX = 1
PULL_MESSAGES_MAX = 5000

# `figure` names the column that shows it.
Verdict = collections.namedtuple("Verdict", "goal figure met")

STOCK = "A stock client's pooled p99 in a move is within 1.5 times the reference"
GIMBAL = "With Gimbal's client and `--ownership-first`, it is within 1.2 times"
SINGLY = "Nine single moves in ten keep those bounds, unless as many sham moves fail"
FREEING = "The bounds also hold while the source frees its memory"
STRETCH = "The worst stretch of a move is within 2 times the reference"
LATE = "At most 0.1% more auctions take over 10 ms"
RELIEF_SPEED = "A relief at 50% load runs at a quarter of a bare stream"
OTHER_SPEED = "A relief at 75% load, or a move to a loaded target, runs at a tenth of one"
ABSOLUTE = "At 50% load the median is at most 1 ms and p99 at most 3 ms, steady and moving"
WAY = "With no flags, all moves under Gimbal's client, and most reliefs at 50%, end as ownership first"
EMERGENCY = "An overloaded range is relieved within 1 s"
NO_WORSE = "It gets no worse meanwhile"
REPAIR = "The p99 in a repair is within 1.5 times the reference"
REPAIR_SPEED = "A repair runs at a sixth of a bare stream"
STEADY = "The steady p99 is no higher than Redis Cluster's"
MIXED = "The bounds of 1.5 and 1.2 hold for other mixes of traffic, pooled and in nine moves of ten"
VARIED = "The bound of 1.5 holds likewise with new backups, disks, 1,000 clients, or Gimbal's client and no flags"
BATCHED = "50,000 reads a second of keys that have not arrived take at most 5,000 messages"
SOUND = "Every cell runs to its end, with no wrong answer and no failed request"
GOALS = (STOCK, GIMBAL, SINGLY, FREEING, STRETCH, LATE, RELIEF_SPEED, OTHER_SPEED, ABSOLUTE, WAY, EMERGENCY, NO_WORSE,
         REPAIR, REPAIR_SPEED, STEADY, MIXED, VARIED, BATCHED, SOUND)


def is_standard(cell):
    return cell.workload not in MIXES and not cell.disk and cell.maps == Cell.maps and (cell.client, cell.ways) in (
        ("stock", ()), ("gimbal", ("ownership-first",)))


def has_bound(cell):
    """A stock client that is forced to pass ownership first is promised nothing."""
    return not (cell.client == "stock" and "ownership-first" in cell.ways)


def speed_goal(cell):
    """The goal, and the share of a bare stream that it asks for."""
    if cell.case == "repair":
        return REPAIR_SPEED, 1 / 6
    return (RELIEF_SPEED, 1 / 4) if (cell.case, cell.percent) == ("relief", 50) else (OTHER_SPEED, 1 / 10)


def nine_in_ten(moves, within):
    good_moves, good_shams = within
    return 10 * good_moves >= 9 * moves or good_moves >= good_shams


def ownership_first_share(ways):
    counts = {way: int(count) for count, way in re.findall(r"(\d+)(\D)", ways)}
    return statistics.fmean([way == "O" for way in counts], counts.values())


def _move(result):
    cell = Cell.parse(result.name)
    if not has_bound(cell):
        return
    pooled = max(result.ratios) <= cell.bound
    singly = nine_in_ten(result.moves[0], result.within)
    if cell.case == "repair" or is_standard(cell):
        goal, share = speed_goal(cell)
        yield Verdict(goal, "speed", result.mb_s[0] >= share * result.machine.stream_mb_s[0])
    if cell.case == "repair" or not is_standard(cell):
        goal = REPAIR if cell.case == "repair" else MIXED if cell.workload in MIXES else VARIED
        yield Verdict(goal, "ratios", pooled)
        yield Verdict(goal, "within", singly)
    else:
        yield Verdict(STOCK if cell.client == "stock" else GIMBAL, "ratios", pooled)
        yield Verdict(SINGLY, "within", singly)
    if cell.case == "repair" or cell.workload in MIXES:
        return
    yield Verdict(FREEING, "freeing", result.freeing[0] <= cell.bound)
    yield Verdict(STRETCH, "stretch",
                  result.stretch[0] <= WORST_STRETCH_MAX and nine_in_ten(result.moves[0], result.stretches_within))
    if result.late_percent:
        reference, during = result.late_percent
        yield Verdict(LATE, "late", round(during - reference, 3) <= LATE_PERCENT_MAX)
    if is_standard(cell) and cell.percent == 50:
        yield Verdict(ABSOLUTE, "p50", max(result.p50) <= P50_MAX)
        yield Verdict(ABSOLUTE, "p99", max(result.p99) <= P99_MAX)
    if cell.client == "gimbal" and not cell.ways:
        yield Verdict(WAY, "ways", ownership_first_share(result.ways) == 1)
    elif is_standard(cell) and (cell.case, cell.percent, cell.ways) == ("relief", 50, ()):
        yield Verdict(WAY, "ways", ownership_first_share(result.ways) > 0.5)


def judge(result):
    """Yields a verdict for each figure of a result that has a goal."""
    if result.kind == "failed":
        yield Verdict(SOUND, "reason", False)
    elif result.kind in ("move", "emergency", "pulls"):
        yield Verdict(SOUND, "failed", result.failed_requests[0] == 0)
    if result.kind == "move":
        yield from _move(result)
    elif result.kind == "emergency":
        yield Verdict(EMERGENCY, "for good", max(result.for_good_s) <= RELIEF_SECONDS_MAX)
        yield Verdict(NO_WORSE, "peak", max(result.peak) <= 1)
    elif result.kind == "steady":
        yield from (Verdict(STEADY, series, figures[-1] <= 1)
                    for series in ("all", "writes", "auctions") if (figures := getattr(result, series)))
    elif result.kind == "pulls":
        yield Verdict(BATCHED, "messages", result.messages_s[0] <= PULL_MESSAGES_MAX)
