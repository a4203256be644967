"""Background writes, deletes and reads, with every answer checked against a model."""

import random
import threading

from .process import wait_until
from .resp import Error, key_in


def load(client, slots, count, value_bytes=200):
    """Spreads records over the slots (first, last), and returns them."""
    first, last = slots
    records = {key_in(first + i % (last - first + 1), f"r{i}"): str(i).ljust(value_bytes, "v")
               for i in range(count)}
    assert set(client.pipeline([("SET", *record) for record in records.items()])) == {"OK"}
    return records


def assert_holds(client, records):
    """A value of None means that the key must be absent."""
    found = client.pipeline([("GET", key) for key in records])
    wrong = [(key, value) for key, value in zip(records, found) if value != records[key]]
    assert not wrong, f"{len(wrong)} keys are wrong, such as {wrong[0]}"


class Traffic:
    """Runs for the length of a `with` block, as the only writer of `records`, which it keeps up to
    date. Any error reply counts as a wrong answer, so it suits runs without faults."""

    BATCH = 50

    def __init__(self, client, records):
        self._client, self._records, self._keys = client, records, list(records)
        self._random = random.Random(1)
        self._rounds = 0
        self._stopping = False
        self._failure = None
        self._thread = threading.Thread(target=self._run)

    def __enter__(self):
        self._thread.start()
        self.let_run()
        return self

    def __exit__(self, *_):
        try:
            self.let_run()
        finally:
            self._stopping = True
        self._thread.join()
        if self._failure:
            raise self._failure

    def let_run(self, rounds=5):
        goal = self._rounds + rounds
        wait_until(lambda: self._rounds >= goal or self._failure, "traffic")

    def _run(self):
        try:
            while not self._stopping:
                steps = [self._step(key) for key in self._random.sample(self._keys, self.BATCH)]
                replies = self._client.pipeline([command for command, _ in steps])
                for (command, expected), reply in zip(steps, replies):
                    assert reply == expected and not isinstance(reply, Error), (command, reply, expected)
                self._rounds += 1
        except Exception as failure:
            self._failure = failure

    def _step(self, key):
        """A command and its right answer; the model moves on."""
        old, new = self._records[key], f"{self._random.getrandbits(64):x}".ljust(100, "w")
        command, expected, after = self._random.choice([
            (("GET", key), old, old),
            (("EXISTS", key), int(old is not None), old),
            (("SET", key, new), "OK", new),
            (("SET", key, new, "GET"), old, new),
            (("SET", key, new, "NX"), None if old else "OK", old or new),
            (("DEL", key), int(old is not None), None),
        ])
        self._records[key] = after
        return command, expected
