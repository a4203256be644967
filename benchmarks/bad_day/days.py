"""The two days by which the goal is judged. They are `bad-day` with other defaults."""

import argparse

from . import one_machine

# 70% of the capacity of release 0.3.0 with Gimbal's client, on 32 cores. Every version and peer
# gets these rates, so do not change them. journal/a-bad-day.md has the searches.
RATE_AMONG_18 = 434_000
RATE_AMONG_60 = 158_000


class PinnedDay:
    run, render = staticmethod(one_machine.run), staticmethod(one_machine.render)

    def __init__(self, summary: str, **defaults: int) -> None:
        self.__doc__ = (f"{summary}\n\nStock, plain and Gimbal's clients send a third of the "
                        "traffic each, from all three zones. See bad-day.")
        self._defaults = defaults

    def define(self, parser: argparse.ArgumentParser) -> None:
        one_machine.define(parser)
        parser.set_defaults(pin_servers=True, zoned=True, kinds="stock,plain,gimbal", clients=9,
                            generators=9, records=6_000_000, unit=4.0, **self._defaults)


AMONG_18 = PinnedDay("A bad day at a fixed rate, among 18 servers with a CPU each.",
                     servers=18, rate=RATE_AMONG_18)
AMONG_60 = PinnedDay("A bad day at a fixed rate, among 60 servers that are pinned to 18 CPUs.",
                     servers=60, rate=RATE_AMONG_60)
