"""The processes and files of one machine."""

import contextlib
import gzip
import json
import os
import subprocess
import sys
import time
import zlib
from pathlib import Path

from .plan import address_of, read_metrics, sleep_until

# Each has one value for each shard. The factor makes it a whole number that compresses well.
SHARD_COUNTERS = {"busy_ms": ("gimbal_busy_seconds_total", 1e3), "requests": ("gimbal_requests_total", 1),
                  "filled_mb": ("gimbal_filled_bytes_total", 1e-6), "pulls": ("gimbal_priority_pulls_total", 1)}
SHARD_GAUGES = {"records": ("gimbal_records", 1e-3), "bulk_rate_mb": ("gimbal_bulk_rate_bytes", 1e-6),
                "bulk_target_us": ("gimbal_bulk_latency_target_seconds", 1e6),
                "window_kb": ("gimbal_pacer_window_bytes", 1e-3), "window_target_us": ("gimbal_pacer_target_seconds", 1e6)}


def load(path):
    """The JSON lines of a compressed file, which may still be growing."""
    text = zlib.decompressobj(wbits=31).decompress(path.read_bytes()).decode()
    return [json.loads(line) for line in text.split("\n")[:-1]]


class Machine:
    def __init__(self, plan):
        self.plan = plan
        self.results, self.scratch = plan.results / plan.me, plan.scratch / plan.me
        for folder in self.results, self.scratch:
            folder.mkdir(parents=True, exist_ok=True)

    def save(self, part, result):
        with gzip.open(self.results / f"{self.plan.name}.{part}.gz", "wt") as file:
            print(json.dumps(result, separators=(",", ":")), file=file)

    def launch(self, name, *command, **options):
        """Starts a process that may outlive this one."""
        with (self.scratch / f"{name}.log").open("w") as log:
            process = subprocess.Popen([str(word) for word in command], stdout=log, stderr=log, start_new_session=True,
                                       **{"stdin": subprocess.DEVNULL, **options})
        (self.scratch / f"{name}.pid").write_text(f"{process.pid} {self._stat(process.pid)[19]}")
        return process

    def gimbal(self, *words):
        return subprocess.run([self.plan.gimbal, *map(str, words)], capture_output=True, text=True)

    def log(self, name):
        return (self.scratch / f"{name}.log").read_text(errors="replace")

    def launched(self):
        return [path.stem for path in self.scratch.glob("*.pid")]

    def pid(self, name):
        """None unless it runs. Its start time tells it from a later process with the same number."""
        with contextlib.suppress(OSError):
            pid, started = (self.scratch / f"{name}.pid").read_text().split()
            stat = self._stat(pid)
            if stat[19] == started and stat[0] != "Z":
                return int(pid)
        return None

    def signal(self, name, number):
        if pid := self.pid(name):
            os.kill(pid, number)

    def start_server(self, server):
        plan = self.plan
        self.launch(server.name, plan.gimbal, "server", "--name", server.name, "--host", address_of(server.host), "--port", server.port,
                    "--bind", plan.listen_address(), "--insecure", "--coordinators", plan.api, "--threads", plan.threads,
                    "--memory", plan.memory, *plan.server_flags)

    def start_sampler(self):
        command = sys.orig_argv[:sys.orig_argv.index(self.plan.phase)]
        self.launch("sampler", *command, "sample")

    def sample_forever(self):
        """Writes a line of readings at each tick. Counters are given as their rise since the last line."""
        every, before = self.plan.sample_every, {}
        with gzip.open(self.results / f"samples-{int(time.time())}.gz", "wt") as file:
            while True:
                tick = (int(time.time()) // every + 1) * every
                sleep_until(tick)
                counters, gauges = self._read()
                rises = {name: [new - old for new, old in zip(values, before[name])]
                         for name, values in counters.items() if name in before}
                print(json.dumps({"at": tick, **rises, **gauges}, separators=(",", ":")), file=file, flush=True)
                before = counters

    def _read(self):
        user, nice, system, idle, waiting, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
        counters = {"cpu": [user + nice + system + irq + softirq, idle + waiting, stolen]}
        gauges = {}
        for name in ["coordinator", "etcd"] + [server.name for server in self.plan.servers_here()]:
            with contextlib.suppress(OSError):
                stat = self._stat(self.pid(name))
                counters[f"{name}/ticks"] = [int(stat[11]) + int(stat[12])]
                gauges[f"{name}/resident_mb"] = round(int(stat[21]) * os.sysconf("SC_PAGE_SIZE") / 1e6)
        for server in self.plan.servers_here():
            with contextlib.suppress(OSError):
                metrics = read_metrics(f"{server.host}:{server.port + 2 * self.plan.threads}")
                for wanted, readings in (SHARD_COUNTERS, counters), (SHARD_GAUGES, gauges):
                    for short, (name, factor) in wanted.items():
                        readings[f"{server.name}/{short}"] = [round(min(value, 1e12) * factor) for full, value
                                                              in sorted(metrics.items()) if full.startswith(name + "{")]
        return counters, gauges

    @staticmethod
    def _stat(pid):
        """The fields of /proc/PID/stat from the process's state on."""
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
