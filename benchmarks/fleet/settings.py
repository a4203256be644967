"""The flags of a run, beyond those that describe its cluster."""

import argparse
import dataclasses

from ..rig.generator import size

COPIES = ["catch-up", "move", "drain", "crashes"]


@dataclasses.dataclass(frozen=True)
class Settings:
    rates: list[int]
    step_seconds: int
    hold_seconds: int
    p99_ms: float
    overload: float
    operation_seconds: int
    copies: list[str]
    writes_together: int
    generator_threads: int
    bench_flags: str
    no_balancer: bool

    @staticmethod
    def define(parser: argparse.ArgumentParser) -> None:
        add = parser.add_argument
        add("--rates", type=lambda text: [size(each) for each in text.split(",")],
            default="1.35M,2.7M,5.4M,8.1M,10.8M,13.5M", help="of the climb, in keys a second")
        add("--step-seconds", type=int, default=6, help="of each of those")
        add("--hold-seconds", type=int, default=60, help="of the hold, and of the overload")
        add("--p99-ms", type=float, default=250, help="of auctions, at a rate that is borne")
        add("--overload", type=float, default=5, help="times the highest rate that was borne")
        add("--operation-seconds", type=int, default=300, help="the most that each may take")
        add("--copies", nargs="+", choices=COPIES, default=COPIES, help="of the stage copy")
        add("--writes-together", type=int, default=5,
            help="a bidder pipelines this many writes; an auction has five")
        add("--generator-threads", type=int, default=4, help="on each clients' machine")
        add("--bench-flags", default="", help="added to every generator's")
        add("--no-balancer", action="store_true", help="so that runs have the same layout")

    @classmethod
    def parse(cls, args: argparse.Namespace) -> "Settings":
        return cls(**{field.name: getattr(args, field.name) for field in dataclasses.fields(cls)})
