"""Records that are written once, so that a move has bytes to carry and a loss has a witness."""

import itertools

from .resp import slot_of


class Ballast:
    def __init__(self, cluster, slots, count=400, value_bytes=10_000):
        self.cluster = cluster
        names = (f"ballast:{n}" for n in itertools.count())
        self.keys = list(itertools.islice(
            (key for key in names if slots[0] <= slot_of(key) <= slots[1]), count))
        self.values = [key.ljust(value_bytes, ".") for key in self.keys]
        self._writes = [("SETV", key, value, "ONCE", 1, n)
                        for n, (key, value) in enumerate(zip(self.keys, self.values), 1)]
        self.versions = cluster.call_all(self._writes)
        assert all(isinstance(version, int) for version in self.versions), self.versions

    def read(self):
        return self.cluster.call_all([("GETV", key) for key in self.keys])

    def assert_repeats_change_nothing(self):
        assert self.cluster.call_all(self._writes[::10]) == self.versions[::10]

    def assert_intact(self):
        wrong = [(key, str(reply)[:60])
                 for key, reply, *written in zip(self.keys, self.read(), self.values, self.versions)
                 if reply != written]
        assert not wrong, f"{len(wrong)} of {len(self.keys)} records differ: {wrong[:3]}"
