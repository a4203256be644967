"""Runs `gimbal bench`."""

import json
import math
import shlex
import subprocess

from harness import GIMBAL

# A key and its value, as the generator makes them by default.
RECORD_BYTES = 22 + 200
# The same on average. A write that keeps a record's size leaves the cleaner nothing to do.
UNEVEN_VALUES = ["--value-size", "180-220"]
# To all shards together: most of the descriptors that a process is commonly allowed.
CONNECTIONS_MAX = 15_000

WORKLOADS = {
    "zipf": ["--zipf", 0.99],
    "uniform": [],
    "auction": ["--auction", 40],
    "auction-zipf": ["--auction", 40, "--zipf", 0.99],
    "write-heavy": ["--zipf", 0.7, "--writes", 0.5],
    "shifting": ["--zipf", 1.1, "--shift-every", 3, "--absent", 0.2],
}


def size(text):
    """Bytes, from text such as 10M or 1.5G."""
    return int(float(text.rstrip("KMG")) * {"K": 1e3, "M": 1e6, "G": 1e9}.get(text[-1], 1))


def shell(*words):
    return shlex.join(map(str, words))


def as_events(commands):
    return [word for command in commands for word in ("--event", command)]


def _failed_is_infinite(fields):
    return {name: math.inf if value is None else value for name, value in fields.items()}


class Generator:
    """Sends load to one cluster. `flags` go with every run; `connections` are to each server."""

    def __init__(self, args, cores, folder, address, *flags, connections=1000):
        self.folder = folder
        self.shards = args.servers * args.threads
        self.connections = max(1, connections // args.threads)
        self.command = [GIMBAL, "bench", "--servers", address, *cores.generator_flags, *flags]
        self.overrides = shlex.split(args.bench_flags)

    def load(self):
        subprocess.run(list(map(str, [*self.command, *self.overrides, "--load", "--duration", 0])), check=True)

    def run(self, name, *flags, quiet=False, connections=None):
        """Returns the summary. A wrong answer or a failed event ends the benchmark."""
        summary = self.folder / f"{name}.json"
        command = [*self.command, "--connections", connections or self.connections,
                   "--summary", summary, "--svg", summary.with_suffix(".svg"), *flags, *self.overrides]
        result = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True)
        summary.with_suffix(".txt").write_text(f"{shell(*command)}\n\n{result.stdout}")
        if not quiet or result.returncode != 0:
            print(f"\n-- {name}\n{result.stdout}", end="")
        if result.returncode != 0:
            raise SystemExit(f"{name} failed; the logs are in {self.folder}")
        return json.loads(summary.read_text(), object_hook=_failed_is_infinite)

    def saturation(self, name, *flags, seconds=2, tries=1):
        """The most keys a second in a closed loop, at the better of two depths."""
        def at(depth):
            concurrency = depth * self.shards
            # With fewer connections than that, requests would be pipelined.
            summary = self.run(f"{name}-saturation-{depth}", *flags, "--concurrency", concurrency,
                               "--warmup", 0.5, "--duration", seconds, quiet=True,
                               connections=max(self.connections, min(concurrency, CONNECTIONS_MAX // self.shards)))
            return summary["phases"]["before"]["served_per_second"]

        best = max(at(depth) for depth in (8, 32) * tries)
        print(f"{name}: saturation is {best:,.0f} keys/s")
        return best
