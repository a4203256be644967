"""`gimbal check` recorders on client hosts, and their verdict."""

import itertools
import json
import signal

from .process import GIMBAL, wait_until

WITHIN_2_S = ("--available-within-ms", 2000)

_numbers = itertools.count()


class Load:
    """One recorder on each of `clients`, all on the same keys, until `verdict` is called."""

    def __init__(self, faults, seeds, clients, *flags, rate=1500):
        self.faults, self.network, self.clients = faults, faults.network, list(clients)
        self.name = f"load{next(_numbers)}"
        self.recorders = [
            self.network.start(f"{self.name}-{client}", GIMBAL, "check", "--cluster", seeds,
                               "--seconds", 10**6, "--rate", rate, "--seed", 1,
                               "--prefix", self.name, "--recorder", number,
                               "--record", self._history(client), "--no-judge", *flags,
                               host=self.network.hosts[client])
            for number, client in enumerate(self.clients)]
        for recorder in self.recorders:
            wait_until(lambda: "recording" in recorder.log(), f"{recorder.name} to start")

    def verdict(self, *flags):
        for recorder in self.recorders:
            recorder.signal(signal.SIGINT)
        for recorder in self.recorders:
            assert recorder.wait(300) == 0, recorder.log()
        outages = self.network.directory / f"{self.name}-outages.json"
        outages.write_text(json.dumps(list(self._outages())))
        if "--available-within-ms" not in flags:
            flags += ("--allow-outages",)
        if self.faults.far_was_cut_off and "far" in self.clients:
            flags += ("--stranded", self.clients.index("far"))
        result = self.network.router.run(GIMBAL, "check", "--json", "--outages", outages, *flags,
                                         *map(self._history, self.clients), check=False, timeout=900)
        assert result.stdout, result.stderr
        verdict = json.loads(result.stdout)
        assert result.returncode == (0 if verdict["passed"] else 1)
        print(self.name, summary(verdict))
        return verdict

    def assert_promises_kept(self, *flags):
        verdict = self.verdict(*flags)
        assert verdict["passed"], "\n".join(
            f"{example['promise']}: {example['counterexample']}" for example in verdict["examples"])
        return verdict

    def _history(self, client):
        return self.network.directory / f"{self.name}-{client}.history"

    def _outages(self):
        for name, seen_from, times in self.faults.outages:
            outage = {"host": self.network.hosts[name].address, **times}
            if seen_from is None:
                yield outage
            elif seen_from in self.clients:
                yield {**outage, "recorder": self.clients.index(seen_from)}


def summary(verdict):
    longest = {kind: round(max(span[kind] for span in verdict["unavailable"]))
               for kind in ("reads_ms", "writes_ms")}
    counts = {name: n for part in ("outcomes", "violations") for name, n in verdict[part].items() if n}
    return f"{counts} unavailable {longest} slowest {verdict['slowest_answer_ms']:.0f} ms"
