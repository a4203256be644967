"""Takes cells through their moves on one loaded cluster."""

import dataclasses
import time

from ..rig.generator import CONNECTIONS_MAX, Generator
from ..rig.workloads import WORKLOADS
from .cells import SKEWED, Cell

# For the servers and the clients to get used to a new rate or layout.
SETTLE_SECONDS = 0.5
# The length of a cell's first sham move. Each later one is as long as the real move before it.
FIRST_SHAM_SECONDS = 1
# The command that moves learns of the freeing only from the servers' reports, which come this often.
FREEING_SECONDS_MIN = 0.1
# An emergency begins from this share of its rate, and the moves that only restore a layout run at it.
CALM_SHARE = 0.3
OVERLOAD_SECONDS = 1
# An overloaded cluster's queues may outlast the move, so its final latency is measured only after this long.
DRAIN_SECONDS = 2
WINDOW_SECONDS = 0.05
# To each shard in an emergency. Over few connections a queue turns into larger packets, which cost so much less that the
# generator would be overloaded before the source.
CROWD_CONNECTIONS = 1200
# An auction sends a message to nearly every shard, hot or not. With a smaller share, halving the range would relieve little.
HOT_SHARE = 0.9


class Trial:
    """It adds a note for each move to `notes`, in the order of the events in the generator's summaries."""

    def __init__(self, args, cores, folder, stage, records, notes):
        self.args, self.stage, self.notes = args, stage, notes
        self.generator = Generator(args, cores, folder, stage.address, *records.flags, *stage.client_flags,
                                   connections=args.connections)
        # A move is cold if its target has never held those records, and so needs memory that it has not used.
        self.layouts_seen = set()
        self.lost_a_server = False

    def load(self, layout):
        """The cluster is given its layout while it is empty."""
        if self.stage.layout != layout:
            self.stage.move()
        if not self.args.loaded:
            self.generator.load()
        self.layouts_seen = {layout}

    def flags(self, cell):
        def each(flag, values):
            return [word for value in values for word in (flag, value)]

        crowd = min(CROWD_CONNECTIONS, CONNECTIONS_MAX // self.generator.shards)
        return [*WORKLOADS[cell.workload].flags, "--client", cell.client, "--maps", cell.maps,
                "--connections", crowd if cell.is_hot else self.generator.connections,
                "--window", WINDOW_SECONDS, *each("--moving", self.stage.moving),
                *each("--hot", self.stage.hot if cell.is_hot else ()), "--hot-share", HOT_SHARE,
                *(["--other-writers"] if self.args.machines > 1 else [])]

    def saturation(self, cell):
        if self.stage.layout != cell.layout:
            self.stage.move()
        stock = dataclasses.replace(cell, client=Cell.client, maps=Cell.maps)
        return self.generator.saturation(cell.saturation_name.replace("/", "-"), *self.flags(stock), depths=(32, 100))

    def steady(self, name, cell, rate):
        summary = self.generator.run(name, *self.flags(cell), "--rate", rate, "--warmup", 1 + SETTLE_SECONDS,
                                     "--duration", self.args.steady, quiet=True)
        return summary["phases"]["before"]

    def run(self, name, rates, moves_left, moves_max, *flags):
        """Makes up to `moves_max` of the moves left for the cells in `rates`, which share their traffic."""
        first = self._next(rates, moves_left)
        rate = rates[first] * (CALM_SHARE if first.is_hot else 1) / self.args.machines
        with self.generator.driven(name, *self.flags(first), "--rate", rate, *flags) as self.tell:
            while moves_max > 0 and not self.lost_a_server and (cell := self._next(rates, moves_left)):
                self._measure(cell, rates[cell])
                moves_left[cell] -= 1
                moves_max -= 1
        return moves_max

    def _next(self, cells, moves_left):
        """The way back from a relief is a move to a loaded target, so those two take turns. A repair ends the cluster."""
        return min((cell for cell in cells if moves_left[cell] > 0), default=None,
                   key=lambda cell: (cell.case == "repair", cell.layout != self.stage.layout, -moves_left[cell]))

    def _set_rate(self, rate):
        if self.args.machines == 1:
            self.tell(f"rate {rate}")

    def _wait(self, period, seconds):
        self.tell(period)
        time.sleep(seconds)

    def _measure(self, cell, rate):
        self.tell(f"event {cell.name}")
        if self.stage.layout != cell.layout:
            self._set_rate(rate * CALM_SHARE)
            self.stage.move()
            self.layouts_seen.add(self.stage.layout)
        note = {"cell": cell.name, "rate": rate, "cold": len(self.layouts_seen) == 1 and not self.args.loaded,
                "source": self.stage.source, "target": self.stage.target}
        self._set_rate(rate * (CALM_SHARE if cell.is_hot else 1))
        time.sleep(SETTLE_SECONDS)
        note["bytes"] = self.stage.moving_bytes()
        if cell.is_hot:
            self._set_rate(rate)
        elif not self.args.no_sham:
            earlier = [other["seconds"] for other in self.notes if other["cell"] == cell.name]
            self._wait("control", earlier[-1] if earlier else FIRST_SHAM_SECONDS)

        meter = CpuMeter(self.stage)
        self._wait("before", OVERLOAD_SECONDS if cell.is_hot else self.args.steady)
        note["cpus_before"], _ = meter.lap()
        (self._repair if cell.case == "repair" else self._move)(cell, note, meter)
        if cell.layout != SKEWED:
            self._wait("unmeasured", DRAIN_SECONDS if cell.is_hot else SETTLE_SECONDS)
            self._wait("final", self.args.steady)
        self.tell("unmeasured")
        self.notes.append(note)

    def _move(self, cell, note, meter):
        def on_complete():
            self.tell("after")
            note["cpus_during"], note["seconds"] = meter.lap()
            time.sleep(FREEING_SECONDS_MIN)

        self.tell("during")
        note["outputs"] = self.stage.move(cell.ways, on_complete)
        self.layouts_seen.add(self.stage.layout)

    def _repair(self, cell, note, meter):
        def on_failover():
            self.tell("during")
            _, note["failover_seconds"] = meter.lap()

        self.tell("unmeasured")
        note["bytes"], note["outputs"] = self.stage.lose_server(on_failover), []
        note["cpus_during"], seconds = meter.lap()
        # The copying begins before the failover is seen to be over, so the speed counts from the kill.
        note["seconds"] = seconds + note["failover_seconds"]
        self.lost_a_server = True


class CpuMeter:
    def __init__(self, stage):
        self.stage, self.used, self.at = stage, stage.cpu_seconds(), time.monotonic()

    def lap(self):
        """The CPUs that each server has kept busy since the last lap, and that lap's seconds."""
        used, now = self.stage.cpu_seconds(), time.monotonic()
        lap = {name: (used[name] - self.used[name]) / (now - self.at) for name in used}, now - self.at
        self.used, self.at = used, now
        return lap
