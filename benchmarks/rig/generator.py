"""Runs `gimbal bench`."""

import contextlib
import json
import math
import os
import shlex
import subprocess
from pathlib import Path

# The servers and the admin commands are $GIMBAL. The generator is chosen apart, so that it can measure older programs.
GENERATOR = Path(os.environ.get("GIMBAL_GENERATOR", Path(__file__).parents[2] / "build/gimbal")).resolve()

# A key and its value, as the generator makes them by default.
RECORD_BYTES = 22 + 200
# The same on average. A write that keeps a record's size leaves the cleaner nothing to do.
UNEVEN_VALUES = ["--value-size", "180-220"]
# Plain clients that act as the example bidders do. The deadline is the whole budget, so that an auction
# is late by the same rule for every client.
AS_BIDDERS = ["--patience", 0.02, "--read-deadline", 0.01]
# To all shards together: most of the descriptors that a process is commonly allowed.
CONNECTIONS_MAX = 15_000


def size(text):
    """Bytes, from text such as 10M or 1.5G."""
    return int(float(text.rstrip("KMG")) * {"K": 1e3, "M": 1e6, "G": 1e9}.get(text[-1], 1))


def shell(*words):
    return shlex.join(map(str, words))


def as_events(commands):
    return [word for command in commands for word in ("--event", command)]


def _failed_is_infinite(fields):
    return {name: math.inf if value is None else value for name, value in fields.items()}


def _read_summary(text):
    return json.loads(text, object_hook=_failed_is_infinite)


def merge(runs, others=()):
    """One summary of runs that followed each other, named by their paths, and of other machines' recordings."""
    if len(runs) == 1 and not others:
        return _read_summary(runs[0].with_suffix(".json").read_text())
    command = [GENERATOR, "bench", "merge", "--json", *(run.with_suffix(".run") for run in runs), *others]
    return _read_summary(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


class Generator:
    """Sends load to one cluster. `flags` go with every run; `connections` are to each server."""

    def __init__(self, args, cores, folder, address, *flags, connections=1000):
        self.folder = folder
        self.shards = args.servers * args.threads
        self.connections = max(1, connections // args.threads)
        self.command = [GENERATOR, "bench", "--servers", address, *cores.generator_flags, *flags]
        self.overrides = shlex.split(args.bench_flags)
        # Of the latest run.
        self.pid = None

    def command_for(self, *flags):
        return list(map(str, [*self.command, "--connections", self.connections, *flags, *self.overrides]))

    def load(self):
        subprocess.run(self.command_for("--connections", 1, "--load", "--duration", 0), check=True)

    @contextlib.contextmanager
    def _running(self, name, flags, quiet):
        """A wrong answer or a failed event ends the benchmark."""
        summary = self.folder / f"{name}.json"
        command = self.command_for("--summary", summary, "--svg", summary.with_suffix(".svg"), *flags)
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            self.pid = process.pid
            yield process
            process.stdin.close()
            text = process.stdout.read()
        summary.with_suffix(".txt").write_text(f"{shell(*command)}\n\n{text}")
        if not quiet or process.returncode != 0:
            print(f"\n-- {name}\n{text}", end="")
        if process.returncode != 0:
            raise SystemExit(f"{name} failed; the logs are in {self.folder}")

    def run(self, name, *flags, quiet=False, connections=None):
        """Returns the summary."""
        with self._running(name, ["--connections", connections or self.connections, *flags], quiet):
            pass
        return self.summary(name)

    def summary(self, name):
        """Of a run that has ended."""
        return _read_summary((self.folder / f"{name}.json").read_text())

    @contextlib.contextmanager
    def driven(self, name, *flags):
        """Sends load until the block ends. Yields a function that takes the lines of `gimbal bench --driven`."""
        with self._running(name, ["--driven", *flags], quiet=True) as process:
            if process.stdout.readline() != "ready\n":
                raise SystemExit(f"{name} did not start")
            yield lambda line: print(line, file=process.stdin, flush=True)

    def saturation(self, name, *flags, seconds=2, depths=(8, 32)):
        """The most keys a second in a closed loop, at the best of several depths for each shard."""
        def at(depth):
            concurrency = depth * self.shards
            # With fewer connections than that, requests would be pipelined.
            summary = self.run(f"{name}-saturation-{depth}", *flags, "--concurrency", concurrency,
                               "--warmup", 0.5, "--duration", seconds, quiet=True,
                               connections=max(self.connections, min(concurrency, CONNECTIONS_MAX // self.shards)))
            return summary["phases"]["before"]

        best = max(map(at, depths), key=lambda phase: phase["served_per_second"])
        print(f"{name}: saturation is {best['served_per_second']:,.0f} keys/s, "
              f"with the generator busy on {best['busy_us'] / best['seconds'] / 1e6:.1f} CPUs")
        return best["served_per_second"]
