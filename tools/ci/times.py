"""times.txt: how long the slow jobs take, so that they can start first."""

import math
from pathlib import Path

from .job import Kind
from .report import Result
from .schedule import USUAL_SECONDS

FILE = Path(__file__).with_name("times.txt")


def read(file: Path = FILE) -> dict[str, float]:
    rows = (line.split(" ", 1) for line in file.read_text().splitlines())
    return {name: float(seconds) for seconds, name in rows}


def record(results: list[Result], file: Path = FILE) -> None:
    """Replaces the file. A pool's time is that on one CPU."""
    times = {}
    for result in results:
        job = result.grant.job
        if job.pooled:
            times[job.name] = result.cpu_seconds
        elif job.kind != Kind.BUILD and result.seconds > USUAL_SECONDS:
            times[job.name] = result.seconds
    file.write_text("".join(f"{math.ceil(times[name])} {name}\n" for name in sorted(times)))
