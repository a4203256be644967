"""One command of a test run, and the places that all of them share."""

import enum
import os
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# It outlives a checkout. Everything in it can be made again.
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "gimbal"


class Kind(enum.IntEnum):
    """Jobs start in this order, where they can."""

    BUILD = enum.auto()
    # Its speed does not matter to its verdict.
    COMPUTE = enum.auto()
    # It goes by real clocks: a process that is starved for 200 ms sees a fault of its own. So it
    # waits for every build, since linking fills the disk's queue.
    TIMED = enum.auto()


@dataclass(eq=False)
class Job:
    stage: str
    title: str
    kind: Kind
    # It runs in the project's root, with JOBS set to its number of CPUs.
    command: list[str]
    # No other job runs on them meanwhile.
    cpus: int = 1
    # It keeps any number of CPUs busy, so the plan chooses how many it gets.
    pooled: bool = False
    # Builds that must have passed.
    needs: list["Job"] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)
    # How long it is expected to take. This only orders the queue.
    seconds: float = 0

    @property
    def name(self) -> str:
        return f"{self.stage} {self.title}"
