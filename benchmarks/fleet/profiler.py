"""Short profiles of whole machines, by `perf`."""

import subprocess

from ..bad_day.machine import Machine

SECONDS = 3
SAMPLES_PER_SECOND = 997
LINES = 120


def profile(machine: Machine, name: str, after_seconds: float) -> None:
    """In the background."""
    machine.launch("perf", "perf", "record", "--all-cpus", "--event", "cpu-clock", "--no-buildid",
                   "--freq", SAMPLES_PER_SECOND, "--delay", round(after_seconds * 1e3),
                   "--output", machine.scratch / f"{name}.perf",
                   "sleep", after_seconds + SECONDS)


def read_profiles(machine: Machine) -> dict[str, str]:
    """It takes some CPU time, so call it when nothing is measured any more."""
    profiles = {}
    for path in sorted(machine.scratch.glob("*.perf")):
        tables = (subprocess.run(["perf", "report", "--input", path, "--stdio", "--quiet",
                                  "--sort", keys], capture_output=True, text=True).stdout
                  for keys in ("comm,dso", "comm,sym"))
        profiles[path.stem] = "\n\n".join(
            "\n".join(text[:160].rstrip() for text in table.splitlines()[:LINES])
            for table in tables)
        path.unlink()
    return profiles
