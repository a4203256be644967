"""One machine's share of the bidders."""

import collections
import contextlib
import dataclasses
import json
import math
import os
import resource
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

from ..rig.cores import confined_to, cpus_flag
from ..rig.generator import AS_BIDDERS, GENERATOR
from ..rig.recording import Recording, Tally
from .events import Interval, traffic_shares, waking_ranges
from .machine import Machine, holds_by, sleep_until
from .plan import Plan

# The least time that a generator is given to load the map for each of its clients.
CONNECT_SECONDS = 2
# Bidders that come back with their zone open their connections at this share of their rate.
WARMING_SHARE = 0.25
READ_BACK_SECONDS_MAX = 120
# The share of a process's descriptors that its clients' connections may take.
DESCRIPTOR_SHARE = 0.8
# The written keys that one machine's generators remember, at 16 bytes each.
REMEMBERED_KEYS = 40_000_000
# Of one machine's late auctions in one event, about this many are kept to stand for all.
LATE_AUCTIONS_KEPT = 150


def window_seconds(plan: Plan) -> float:
    return min(plan.unit / 10, 1)


@dataclasses.dataclass
class Generator:
    process: subprocess.Popen
    recording: Path
    # When it was lost with its zone. What was due from then on does not count.
    counts_until: float = math.inf

    def late_auctions(self) -> list[dict]:
        path = self.recording.with_suffix(".late")
        lines = path.read_text().splitlines() if path.exists() else []
        return [late for late in map(json.loads, lines) if late["due"] < self.counts_until]


class Traffic:
    """Generators that run from now until finish(). One machine's clients are all of one kind."""

    def __init__(self, machine: Machine, timetable: list[Interval]) -> None:
        self._machine, self._timetable, plan = machine, timetable, machine.plan
        self._kind, self._zone = plan.kind_of(machine.index), plan.zone_of(machine.index)
        self._bidders = math.ceil(plan.bidders / plan.clients)
        descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0] * DESCRIPTOR_SHARE
        connections_each = 2 if self._kind == "plain" else len(plan.servers) * plan.threads
        self._processes = math.ceil(self._bidders * connections_each / descriptors)
        self._rate = plan.rate / plan.clients / self._processes
        self._lost: list[Generator] = []
        self._running = self._launch_all(timetable[0].start, 1)
        self._follower = threading.Thread(target=self._follow_timetable, daemon=True)
        self._follower.start()

    def _client_flags(self) -> list[object]:
        plan = self._machine.plan
        if self._kind == "plain":
            return ["--servers", plan.gateways_in(self._zone), *AS_BIDDERS]
        knows_its_zone = self._zone and self._kind == "gimbal"
        return ["--servers", plan.seeds, *(["--zone", self._zone] if knows_its_zone else [])]

    def _launch_all(self, start: float, share: float) -> list[Generator]:
        plan, count = self._machine.plan, self._processes
        # A machine that comes late joins in late.
        origin = max(start, time.time() + CONNECT_SECONDS)
        waking = (word for when in self._timetable for text in waking_ranges(plan, when, origin)
                  for word in ("--range", text))
        flags = ["--client", self._kind, *self._client_flags(), "--auction", 40, "--driven",
                 *plan.record_flags, *waking, *plan.skew_flags, "--rate", self._rate * share,
                 "--start-at", origin, "--window", window_seconds(plan),
                 "--remember", REMEMBERED_KEYS // count,
                 *(["--writes", 0] if plan.system == "floor" else [] if os.environ.get("FAST") else ["--read-back"])]
        return [self._launch(number, flags) for number in range(count)]

    def _launch(self, number: int, flags: list) -> Generator:
        """The first CPU is for the bookkeeping, and the generators share out the others."""
        plan, count = self._machine.plan, self._processes
        first, *others = sorted(os.sched_getaffinity(0))
        cpus = [] if plan.no_pin or len(others) < count else others[number::count]
        recording = self._machine.scratch / f"generator{len(self._lost) + number}.run"
        late = recording.with_suffix(".late")
        for path in (recording, late):
            path.unlink(missing_ok=True)
        bidders = (self._bidders + number) // count
        with confined_to([first] if cpus else []):
            return Generator(self._machine.launch(
                recording.stem, GENERATOR, "bench", *flags, *cpus_flag(cpus), "--maps", bidders,
                "--connections", bidders, "--save", recording,
                *([] if plan.no_causes else ["--late", late]), stdin=subprocess.PIPE), recording)

    def _follow_timetable(self) -> None:
        for when in self._timetable:
            for moment, share in traffic_shares(when, self._zone):
                if share and not self._running:
                    self._come_back(moment, when.end)
                sleep_until(moment)
                self._set_rate(share) if share else self._lose(moment)

    def _set_rate(self, share: float) -> None:
        for generator in self._running:
            assert generator.process.stdin
            with contextlib.suppress(BrokenPipeError):
                os.write(generator.process.stdin.fileno(), f"rate {self._rate * share}\n".encode())

    def _lose(self, moment: float) -> None:
        """They are only stopped, so that they can read back at the end what they have written."""
        for generator in self._running:
            generator.process.send_signal(signal.SIGSTOP)
            # The auctions that they had begun are lost with them.
            generator.counts_until = moment - window_seconds(self._machine.plan)
        self._lost, self._running = self._lost + self._running, []

    def _come_back(self, moment: float, deadline: float) -> None:
        """As new processes, once a server of their zone takes connections."""
        plan = self._machine.plan
        host = next(server.host for server in plan.members if server.zone == self._zone)

        def takes_connections() -> bool:
            with socket.create_connection((host, plan.gateway_port or plan.server_port), 1):
                return True

        sleep_until(moment - CONNECT_SECONDS)
        holds_by(deadline, takes_connections)
        if (delay := time.time() + CONNECT_SECONDS - moment) > window_seconds(plan):
            self._machine.note(f"bidders came back {math.ceil(delay)} s late")
        self._running = self._launch_all(moment, WARMING_SHARE)

    def _end(self, generators: list[Generator]) -> list[tuple[Generator, Recording]]:
        """Each reads back the keys that it wrote."""
        for generator in generators:
            assert generator.process.stdin
            generator.process.stdin.close()
            generator.process.send_signal(signal.SIGCONT)
        ended = []
        for generator in generators:
            try:
                generator.process.wait(READ_BACK_SECONDS_MAX)
                ended.append((generator, Recording(generator.recording)))
            except (subprocess.TimeoutExpired, OSError):
                generator.process.kill()
                self._machine.note(f"LOST: {self._machine.last_words(generator.recording.stem)}")
        return ended

    def _some_of(self, late_auctions: list[dict]) -> list[dict]:
        kept = []
        for when in self._timetable:
            here = [late for late in late_auctions if when.start <= late["due"] < when.end]
            some = here[::len(here) // LATE_AUCTIONS_KEPT + 1]
            kept += [{**late, "zone": self._zone, "weight": len(here) / len(some)} for late in some]
        return kept

    def finish(self) -> dict:
        """Windows are numbered from the day's start."""
        self._follower.join()
        # In turn, since they have the same CPUs.
        ended = self._end(self._running) + self._end(self._lost)
        windows, length = collections.defaultdict(list), window_seconds(self._machine.plan)
        for generator, recording in ended:
            for window in recording.windows:
                start = recording.started_at + window.start
                if start + length / 2 < generator.counts_until:
                    windows[round((start - self._timetable[0].start) / length)].append(window.tally)
        return {"kind": self._kind, "is_whole": len(ended) == len(self._running + self._lost),
                "windows": {number: Tally(parts).encode() for number, parts in windows.items()},
                "late": self._some_of([late for each, _ in ended for late in each.late_auctions()]),
                "wrong_answers": sum(each.wrong_answers for _, each in ended),
                "keys_read_back": sum(each.keys_read_back for _, each in ended),
                "examples": [text for _, each in ended for text in each.examples]}
