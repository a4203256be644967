"""Capacity is the highest rate at which requests keep their p99, and auctions their deadline."""

import math
import time
from collections.abc import Callable

from .generator import Generator

P99_US_MAX = 3000
LATE_PERCENT_GOAL = 0.1
FIRST_RATE, RATE_STEP, RATE_TRIES = 100_000, 1.5, 6
TRIAL_SECONDS = 1.5


def search(bears: Callable[[float], bool], rate: float = FIRST_RATE) -> float:
    """The highest of a few rates that is borne, beginning with `rate`."""
    low, high = 0.0, math.inf
    for _ in range(RATE_TRIES):
        # Twice, since one stall of the machine would make the whole experiment easier.
        low, high = (rate, high) if bears(rate) or bears(rate) else (low, rate)
        rate = low * RATE_STEP if math.isinf(high) else math.sqrt(low * high) or high / RATE_STEP
    if not low:
        raise SystemExit("the cluster bore no rate that was tried: give a --rate")
    return low


def of_auctions(generator: Generator, first_rate: float, *flags: object) -> float:
    def bears(rate: float) -> bool:
        with generator.driven("capacity", *flags, "--rate", rate) as tell:
            tell("before")
            time.sleep(TRIAL_SECONDS)
        phase = generator.summary("capacity")["phases"]["before"]
        p99 = phase["all"]["p99_us"]
        late = 100 * phase["late_auctions"] / phase["auctions"]["count"]
        print(f"{rate / 1e3:.0f}K keys/s: p99 {p99:.0f} us and {late:.2f}% late")
        return bool(p99 <= P99_US_MAX and late <= LATE_PERCENT_GOAL)

    return search(bears, first_rate)
