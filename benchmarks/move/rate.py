"""Keeps the hottest shard as busy as a case asks, unless the case fixes the rate."""

import math
import time
from collections.abc import Callable

from ..rig.workloads import WORKLOADS
from .cases import Case
from .gauges import Gauges, Interval, hottest_percent

# The search starts with this many bytes a second in records, which any cluster bears.
FIRST_BYTES_PER_SECOND = 20e6
TRIES, TOLERANCE_PERCENT = 10, 2
# One rest says little, so a round changes the rate by at most this share.
CORRECTION_MAX = 0.04


def first_rate(case: Case) -> float:
    records = WORKLOADS[case.workload].records
    return case.rate or FIRST_BYTES_PER_SECOND * records.count / records.bytes


class Rate:
    def __init__(self, case: Case, tell_generator: Callable[[str], None]) -> None:
        self._case, self._tell, self._rate = case, tell_generator, first_rate(case)

    def _set(self, rate: float) -> None:
        self._rate = rate
        self._tell(f"rate {rate:.0f}")

    def find(self, gauges: Gauges) -> None:
        low, high, wanted = 0.0, math.inf, self._case.busy
        for _ in range(0 if self._case.rate else TRIES):
            time.sleep(0.15)
            before = gauges.read()
            time.sleep(0.35)
            busy = hottest_percent(before, gauges.read())
            if math.isnan(busy):
                raise SystemExit("this program does not say how busy it is: give the case a rate=")
            if abs(busy - wanted) <= TOLERANCE_PERCENT:
                return
            low, high = (self._rate, high) if busy < wanted else (low, self._rate)
            # Requests share more system calls as the rate rises, so the load grows more slowly.
            guess = self._rate * min(3, (wanted / max(busy, 1)) ** 1.3)
            self._set(guess if low < guess < high else (low + high) / 2)

    def correct(self, rest: Interval | None) -> None:
        """Follows the machine's speed. Only between rounds, so all kinds of period share it."""
        if rest and not self._case.rate:
            error = self._case.busy / max(hottest_percent(*rest), 1) - 1
            self._set(self._rate * (1 + min(max(error / 2, -CORRECTION_MAX), CORRECTION_MAX)))
