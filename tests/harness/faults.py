"""Does harm, and keeps the record that says which silences were excusable."""

import signal
import time

# After a cut heals, TCP's backoff keeps the connections that it hit silent for a while longer.
TCP_RECOVERY_NS = 1_000_000_000


def now_ns():
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


class Faults:
    def __init__(self, network):
        self.network = network
        self.cuts = set()
        self.far_was_cut_off = False
        # Each is the host that could not be reached, from which host (or None), and when.
        self.outages = []
        self._open = {}
        self._powered_off = set()

    def kill(self, *names):
        """The processes die, and their kernels close their connections."""
        for name in names:
            self._begin("stopped", name)
            self.network.processes[name].signal(signal.SIGKILL)
        self._note("killed", names)

    def terminate(self, *names):
        for name in names:
            self._begin("stopped", name)
            self.network.processes[name].signal(signal.SIGTERM)
        self._note("terminated", names)

    def power_off(self, *names):
        """The machines vanish without a word."""
        self._powered_off |= set(names)
        self._apply_cuts()
        self.kill(*names)

    def restart(self, *names):
        if self._powered_off & set(names):
            self._powered_off -= set(names)
            self._apply_cuts()
        for name in names:
            self.network.processes[name].wait()
            self.network.processes[name].start()
            self._end("stopped", name)
        self._note("restarted", names)

    def pause(self, *names):
        for name in names:
            self._begin("paused", name)
            self.network.processes[name].signal(signal.SIGSTOP)
        self._note("paused", names)

    def resume(self, *names):
        for name in names:
            self.network.processes[name].resume()
            self._end("paused", name)
        self._note("resumed", names)

    def cut(self, pairs):
        self.cuts |= pairs
        self.far_was_cut_off |= any("far" in pair for pair in pairs)
        self._apply_cuts()
        self._note("cut", sorted(f"{a}>{b}" for a, b in pairs))

    def heal(self):
        self.cuts = set()
        self._apply_cuts()
        self._note("healed", [])

    def is_stopped(self, name):
        return any((kind, name, None) in self._open for kind in ("stopped", "paused"))

    def _apply_cuts(self):
        pairs = set(self.cuts)
        for name in self._powered_off:
            pairs |= {pair for other in self.network.hosts for pair in [(name, other), (other, name)]}
        broken = pairs | {(b, a) for a, b in pairs}
        for pair in broken:
            self._begin("cut", *pair)
        self.network.set_cuts(pairs)
        for kind, *pair in list(self._open):
            if kind == "cut" and tuple(pair) not in broken:
                self._end("cut", *pair, grace_ns=TCP_RECOVERY_NS)

    def _begin(self, kind, name, seen_from=None):
        if (kind, name, seen_from) not in self._open:
            self._open[kind, name, seen_from] = times = {"from_ns": now_ns()}
            self.outages.append((name, seen_from, times))

    def _end(self, kind, name, seen_from=None, grace_ns=0):
        self._open.pop((kind, name, seen_from))["to_ns"] = now_ns() + grace_ns

    def _note(self, what, names):
        print(time.strftime("%T") + f".{time.time_ns() // 10**6 % 1000:03}", what, *names, flush=True)
