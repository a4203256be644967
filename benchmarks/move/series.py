"""Whole moves in a row, each judged by itself: between two shams, against the rests beyond them."""

import dataclasses
import math
import time
from collections.abc import Sequence

from ..rig.api import Api, poll_until
from ..rig.recording import Tally
from .cases import Case
from .movers import Mover
from .periods import Kind, Period, Periods
from .verdict import BOUND, worst_ratio

REST_SECONDS_MIN, REST_SECONDS_MAX = 1.0, 5.0
# The first sham comes before any move has been timed.
MB_A_SECOND_GUESSED = 300
# So many more moves are made than are wanted, since void ones do not count.
SPARE_SHARE = 0.2


def sham(api: Api, periods: Periods, seconds: float) -> None:
    end = time.monotonic() + seconds
    periods.begin(Kind.SHAM)
    poll_until(lambda: api.tablets() and time.monotonic() > end, "a sham")


def run_series(case: Case, api: Api, mover: Mover, periods: Periods) -> None:
    """The sham before a move is as long as the move before."""

    def rest() -> None:
        periods.begin(Kind.REST)
        time.sleep(min(max(length, REST_SECONDS_MIN), REST_SECONDS_MAX))

    length = case.mb / MB_A_SECOND_GUESSED
    rest()
    for _ in range(case.moves + math.floor(case.moves * SPARE_SHARE)):
        sham(api, periods, length)
        before = periods.seconds_moving
        mover.step(periods)
        length = periods.seconds_moving - before
        sham(api, periods, length)
        rest()
    periods.finish()


@dataclasses.dataclass
class Judged:
    """Each ratio is the worst of the four p99s, over that in the rests on either side."""

    move: float
    worst_series: str
    shams: tuple[float, float]

    @property
    def is_void(self) -> bool:
        """With nothing moving, a sham or a rest was off by more than the bound."""
        return not all(1 / BOUND <= each <= BOUND for each in self.shams)

    @property
    def misses(self) -> bool:
        return not self.is_void and self.move > BOUND

    def __str__(self) -> str:
        mark = " void" if self.is_void else f" OVER({self.worst_series})" if self.misses else ""
        return f"{self.shams[0]:.2f} [{self.move:.2f}] {self.shams[1]:.2f}{mark}"


def judge_each(periods: Sequence[Period]) -> list[Judged]:
    judged = []
    for at, move in enumerate(periods):
        if move.kind is not Kind.MOVE:
            continue
        # The freeing comes straight after the move.
        rest, before, after, next_rest = (periods[at + step].span for step in (-2, -1, 2, 3))
        reference = Tally([rest.tally, next_rest.tally])
        shams = worst_ratio(before.tally, reference)[0], worst_ratio(after.tally, reference)[0]
        judged.append(Judged(*worst_ratio(move.span.tally, reference), shams))
    return judged


def figures(case: Case, periods: Sequence[Period], ways: set[str]) -> dict:
    judged = judge_each(periods)
    void, missed = sum(each.is_void for each in judged), sum(each.misses for each in judged)
    kept = len(judged) - void - missed
    verdict = "MISSED" if missed else "kept" if kept >= case.moves else "TOO FEW COUNT"
    return {
        "each move": verdict,
        "ways": ", ".join(sorted(ways)),
        "moves: within / over / void": (kept, missed, void),
        "sham [move] sham": "; ".join(map(str, judged)),
    }
