"""The flags of a run, beyond those that describe its cluster."""

import argparse
import dataclasses

from ..rig.generator import size

OPERATIONS = ["rest", "move", "drain", "crashes", "return", "restarts", "settle"]
# In seconds: of the whole run, of the stages that wait for something, and of the operations.
LIMITS = {"all": 3600, "load": 600, "operate": 1200, "climb": 300, "overload": 180, "verify": 300,
          "catch-up": 120, "move": 290, "drain": 140, "crashes": 140, "return": 60,
          "restarts": 180, "settle": 180}


def _limits(text: str) -> dict[str, int]:
    given = {name: int(seconds) for name, seconds in (each.split("=") for each in text.split(","))}
    if unknown := given.keys() - LIMITS.keys():
        raise argparse.ArgumentTypeError(f"'{unknown.pop()}' is not one of {', '.join(LIMITS)}")
    return LIMITS | given


@dataclasses.dataclass(frozen=True)
class Settings:
    rates: list[int]
    step_seconds: int
    hold_seconds: int
    hold_rate: int
    leave_after: float
    p99_ms: float
    overload: float
    limits: dict[str, int]
    operations: list[str]
    restarts: int
    writes_together: int
    generator_threads: int
    sweep_threads: int
    profile_every: int
    bench_flags: str
    no_balancer: bool

    @staticmethod
    def define(parser: argparse.ArgumentParser) -> None:
        add = parser.add_argument
        add("--rates", type=lambda text: [size(each) for each in text.split(",")],
            default="1.35M,2.7M,5.4M,8.1M,10.8M,13.5M", help="of the climb, in keys a second")
        add("--step-seconds", type=int, default=6, help="of each of those")
        add("--hold-seconds", type=int, default=60, help="of the hold, and of the overload")
        add("--hold-rate", type=size, default=0,
            help="of the hold, and what the overload multiplies; 0 is the highest that was borne")
        add("--leave-after", type=float, default=0.6, metavar="SECONDS",
            help="a hold that is not borne is played again, with clients that leave a gateway "
                 "once an answer has taken this long")
        add("--p99-ms", type=float, default=250, help="of auctions, at a rate that is borne")
        add("--overload", type=float, default=5, help="times the rate of the hold")
        add("--limits", type=_limits, default=LIMITS, metavar="NAME=SECONDS,...",
            help="the most that each may take")
        add("--operations", nargs="+", choices=[*OPERATIONS, "catch-up"], default=OPERATIONS,
            help="of the stage operate")
        add("--restarts", type=int, default=3, help="servers, in turn")
        add("--writes-together", type=int, default=5,
            help="a bidder pipelines this many writes; an auction has five")
        add("--generator-threads", type=int, default=4, help="on each clients' machine")
        add("--sweep-threads", type=int, default=8,
            help="on each server's machine, to load and verify; each has 512 KB in flight")
        add("--profile-every", type=int, default=0, metavar="N",
            help="run perf on every Nth server's machine, in the load and at each steady rate")
        add("--bench-flags", default="", help="added to every generator's")
        add("--no-balancer", action="store_true", help="so that runs have the same layout")

    @classmethod
    def parse(cls, args: argparse.Namespace) -> "Settings":
        return cls(**{field.name: getattr(args, field.name) for field in dataclasses.fields(cls)})
