"""One machine's share of the bidders."""

import collections
import contextlib
import math
import os
import resource
import subprocess
import time

from ..rig.cores import confined_to, cpus_flag
from ..rig.generator import AS_BIDDERS, GENERATOR
from ..rig.recording import Recording, Tally
from .events import Interval, waking_ranges
from .machine import Machine
from .plan import Plan

# The least time that a generator is given to load the map for each of its clients.
CONNECT_SECONDS = 2
READ_BACK_SECONDS_MAX = 120
# The share of a process's descriptors that its clients' connections may take.
DESCRIPTOR_SHARE = 0.8
# The written keys that one machine's generators remember, at 16 bytes each.
REMEMBERED_KEYS = 40_000_000


def window_seconds(plan: Plan) -> float:
    return min(plan.unit / 10, 1)


class Traffic:
    """Generators that run from now until finish(). One machine's clients are all of one kind."""

    def __init__(self, machine: Machine, timetable: list[Interval]) -> None:
        self._machine, self._day_start, plan = machine, timetable[0].start, machine.plan
        kinds = plan.kinds.split(",") if plan.system == "gimbal" else ["stock"]
        self._kind = kinds[(machine.index - 1) % len(kinds)]
        bidders = math.ceil(plan.bidders / plan.clients)
        descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0] * DESCRIPTOR_SHARE
        is_plain = self._kind == "plain"
        connections_each = 2 if is_plain else len(plan.servers) * plan.threads
        count = math.ceil(bidders * connections_each / descriptors)
        self._rate = plan.rate / plan.clients / count

        # A machine that comes late joins in late.
        origin = max(self._day_start, time.time() + CONNECT_SECONDS)
        waking = (word for when in timetable for text in waking_ranges(plan, when, origin)
                  for word in ("--range", text))
        flags = ["--servers", plan.gateways if is_plain else plan.seeds, "--client", self._kind,
                 *AS_BIDDERS * is_plain, "--auction", 40, "--driven",
                 *plan.record_flags, *waking, *plan.skew_flags, "--rate", self._rate,
                 "--start-at", origin, "--window", window_seconds(plan),
                 "--remember", REMEMBERED_KEYS // count,
                 *(["--writes", 0] if plan.system == "floor" else ["--read-back"])]
        self._generators = [self._launch(number, count, (bidders + number) // count, flags)
                            for number in range(count)]

    def _launch(self, number: int, count: int, bidders: int, flags: list) -> subprocess.Popen:
        """The first CPU is for the bookkeeping, and the generators share out the others."""
        first, *others = sorted(os.sched_getaffinity(0))
        cpus = [] if self._machine.plan.no_pin or len(others) < count else others[number::count]
        recording = self._machine.scratch / f"generator{number}.run"
        recording.unlink(missing_ok=True)
        with confined_to([first] if cpus else []):
            return self._machine.launch(
                recording.stem, GENERATOR, "bench", *flags, *cpus_flag(cpus), "--maps", bidders,
                "--connections", bidders, "--save", recording, stdin=subprocess.PIPE)

    def set_rate(self, share: float) -> None:
        for generator in self._generators:
            assert generator.stdin
            with contextlib.suppress(BrokenPipeError):
                os.write(generator.stdin.fileno(), f"rate {self._rate * share}\n".encode())

    def finish(self) -> dict:
        """Each reads back the keys that it wrote. Windows are numbered from the day's start."""
        for generator in self._generators:
            assert generator.stdin
            generator.stdin.close()
        recordings = []
        for number, generator in enumerate(self._generators):
            try:
                generator.wait(READ_BACK_SECONDS_MAX)
                recordings.append(Recording(self._machine.scratch / f"generator{number}.run"))
            except (subprocess.TimeoutExpired, OSError):
                generator.kill()
                self._machine.note(f"LOST: {self._machine.last_words(f'generator{number}')}")
        windows, length = collections.defaultdict(list), window_seconds(self._machine.plan)
        for each in recordings:
            for window in each.windows:
                since = each.started_at + window.start - self._day_start
                windows[round(since / length)].append(window.tally)
        return {"kind": self._kind, "is_whole": len(recordings) == len(self._generators),
                "windows": {number: Tally(parts).encode() for number, parts in windows.items()},
                "wrong_answers": sum(each.wrong_answers for each in recordings),
                "keys_read_back": sum(each.keys_read_back for each in recordings),
                "examples": [text for each in recordings for text in each.examples]}
