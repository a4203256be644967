"""One machine's share of the bidders."""

import contextlib
import json
import math
import os
import resource
import subprocess
import time
from collections import defaultdict

from .latencies import Tally, pooled

# A generator needs this long to load the map for each of its clients and to connect them.
CONNECT_SECONDS = 8
TIMEOUT_SECONDS = 10
# The share of a process's descriptors that its clients' connections may take.
DESCRIPTOR_SHARE = 0.8
CORES_FOR_EACH_GENERATOR = 2
READ_BACK_SECONDS_MAX = 60
# How many written keys the generators of one machine remember, at 16 bytes each.
REMEMBERED_KEYS = 30_000_000


class Traffic:
    """Generator processes that run from now until finish(). All the clients of one machine are of one kind."""

    def __init__(self, machine, kinds, rate, flags_for, in_flight=0):
        """`flags_for` gives the generators' flags from the Unix time at which they begin to measure.

        At a `rate` of 0 the loop is closed, and all the machines together keep `in_flight` auctions unanswered.
        """
        self.machine, plan = machine, machine.plan
        self.kind = kinds[plan.clients.index(plan.me) % len(kinds)]
        bidders = math.ceil(plan.bidders / len(plan.clients))
        connections = bidders * (len(plan.members) + 1) * (plan.threads if self.kind == "stock" else 1)
        processes = max(math.ceil(connections / (resource.getrlimit(resource.RLIMIT_NOFILE)[0] * DESCRIPTOR_SHARE)),
                        min(len(os.sched_getaffinity(0)) // CORES_FOR_EACH_GENERATOR, bidders))
        self.share = 1 / len(plan.clients) / processes
        # A machine that comes late joins in late.
        start = max(plan.at, math.ceil(time.time()) + CONNECT_SECONDS)
        self.generators = {}
        for number in range(processes):
            name, own = f"generator{number}", (bidders + number) // processes
            self._recording(name).unlink(missing_ok=True)
            self.generators[name] = machine.launch(
                name, plan.gimbal, "bench", "--client", self.kind, "--maps", own, "--connections", own, "--driven",
                "--timeout", TIMEOUT_SECONDS, "--rate", rate * self.share, "--start-at", start, "--window", 1, "--save", self._recording(name),
                "--concurrency", max(round(in_flight * self.share), 1), "--remember", REMEMBERED_KEYS // processes,
                *flags_for(start), stdin=subprocess.PIPE)

    def set_rate(self, rate):
        for generator in self.generators.values():
            with contextlib.suppress(BrokenPipeError):
                os.write(generator.stdin.fileno(), f"rate {rate * self.share}\n".encode())

    def finish(self):
        """Saves what the generators measured, and returns the tally of each Unix second."""
        for generator in self.generators.values():
            generator.stdin.close()
        seconds = defaultdict(Tally)
        result = {"kind": self.kind, "wrong_answers": 0, "keys_read_back": 0, "wrong_examples": [], "failure_examples": [],
                  "lost_generators": []}
        deadline = time.time() + READ_BACK_SECONDS_MAX
        for name, generator in self.generators.items():
            try:
                generator.wait(deadline - time.time())
                recording = json.loads(self._recording(name).read_text())
            except (subprocess.TimeoutExpired, OSError, ValueError):
                generator.kill()
                result["lost_generators"].append(f"exit code {generator.wait()}: {self.machine.log(name)[-200:]}")
                continue
            for second, window in enumerate(recording["windows"], round(recording["started"] / 1000)):
                seconds[second].add_window(window)
            for field in "wrong_answers", "keys_read_back", "wrong_examples", "failure_examples":
                result[field] += recording[field]
        self.machine.save("traffic", {**result, "seconds": {second: tally.pack() for second, tally in seconds.items()}})
        whole = pooled(seconds, min(seconds, default=0), max(seconds, default=0))
        print(f"{self.kind}: {whole.failed()} failed, {result['wrong_answers']} wrong", *result["lost_generators"][:1])
        return seconds

    def _recording(self, name):
        return self.machine.scratch / f"{name}.run"
