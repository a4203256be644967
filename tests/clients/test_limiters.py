"""Unmodified rate limiters and locks, which all send Lua, through a move and a crash."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import limits
import pytest
import redis

from harness import key_in, wait_until

from .test_libraries import MendedCluster, NodeLibrary, crash, node_modules  # noqa: F401

NODE_LIMITS = {
    "rate-limiter-flexible": 10,
    "rate-limit-redis": 10,
    "redis-semaphore": 10,
    "redlock": 1,
}
LIMITS = {**NODE_LIMITS, "redis-py-lock": 1, "limits-fixed": 10, "limits-moving": 10}
MOVING_SLOTS = range(10, 210, 20)


class PythonLibrary:
    """The same calls as limiters.mjs takes."""

    def __init__(self, name, port, route):
        if name == "redis-py-lock":
            client, held = (MendedCluster if route == "cluster" else redis.Redis)(
                "127.0.0.1", port
            ), {}

            def take(key):
                lock = client.lock(key, timeout=3600, thread_local=False)
                return lock.acquire(blocking=False) and held.setdefault(key, lock) is not None

            self._methods = {
                "take": take,
                "reset": lambda key: held[key].extend(1) and held[key].release(),
            }
            return
        scheme = "redis+cluster" if route == "cluster" else "redis"
        # The limiter refers to it only weakly.
        self._storage = limits.storage.storage_from_string(f"{scheme}://127.0.0.1:{port}")
        strategy = "fixed-window" if name == "limits-fixed" else "moving-window"
        limiter, limit = limits.strategies.STRATEGIES[strategy](self._storage), limits.parse(
            "10/hour"
        )
        self._methods = {
            "take": lambda key: bool(limiter.hit(limit, key)),
            "reset": lambda key: limiter.clear(limit, key),
        }

    def run(self, calls):
        return [self._call(*call) for call in calls]

    def close(self):
        pass

    def _call(self, method, key):
        try:
            return self._methods[method](key)
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            return {"error": repr(error)}


class Contenders:
    """Two clients that try for the same keys. Each round adds some, so limits are often met."""

    # A key is tried four times in each of this many rounds, which is more than any limit.
    ROUNDS_PER_KEY = 4

    def __init__(self, libraries):
        self._libraries, self.rounds = libraries, 0
        self.allowed, self.errors = Counter(), []

    def keys(self, since_round=0):
        return [
            key_in(slot, number)
            for number in range(max(0, since_round), self.rounds)
            for slot in MOVING_SLOTS
        ]

    def take(self, keys):
        """Returns whether every call succeeded."""
        errors_before, calls = len(self.errors), [["take", key] for key in 2 * keys]
        with ThreadPoolExecutor() as pool:
            for results in pool.map(lambda library: library.run(calls), self._libraries):
                self.errors += [result["error"] for result in results if isinstance(result, dict)]
                self.allowed.update(
                    key for (_, key), result in zip(calls, results) if result is True
                )
        return len(self.errors) == errors_before

    def round(self):
        self.rounds += 1
        return self.take(self.keys(self.rounds - self.ROUNDS_PER_KEY))

    def rounds_during(self, action):
        with ThreadPoolExecutor() as pool:
            done = pool.submit(action)
            while not done.done():
                self.round()
        done.result()

    def exhaust_every_key(self):
        """A count that was lost shows here, as more takes than the limit."""
        keys = self.keys()
        for start in range(0, len(keys), 500):
            for _ in range(self.ROUNDS_PER_KEY):
                self.take(keys[start:start + 500])
        return {self.allowed[key] for key in keys}


@pytest.mark.parametrize("route", ["cluster", "proxy"])
@pytest.mark.parametrize("name", LIMITS)
def test_a_limit_is_never_exceeded_through_a_move_and_a_kill(request, cluster, name, route):
    port = cluster.add_proxy("--threads", 2).port if route == "proxy" else cluster["s1"].port
    if name in NODE_LIMITS:
        request.getfixturevalue("node_modules")
        libraries = [NodeLibrary(name, port, route, driver="limiters.mjs") for _ in range(2)]
    else:
        libraries = [PythonLibrary(name, port, route) for _ in range(2)]
    for library in libraries:
        request.addfinalizer(library.close)
    contenders, limit, target = (
        Contenders(libraries),
        LIMITS[name],
        cluster.outsiders(cluster.tablet(10))[0],
    )

    contenders.round()
    contenders.rounds_during(
        lambda: cluster.admin("move", "10-209", "--to", target, "--ownership-first")
    )
    assert contenders.exhaust_every_key() == {limit}
    assert contenders.errors == []

    contenders.rounds_during(lambda: crash(cluster, target))
    calls = [["take", key_in(10, "last")]]
    # A lock shows an error as a refusal, so only a key that is taken shows that it has recovered.
    for number, library in enumerate(libraries):
        fresh = (
            key_in(slot, f"probe{number}-{attempt}")
            for attempt in range(10**6)
            for slot in MOVING_SLOTS
        )
        wait_until(
            lambda: library.run([["take", next(fresh)] for _ in MOVING_SLOTS])
            == [True] * len(MOVING_SLOTS),
            "the library to find the new owners",
        )
    counts = contenders.exhaust_every_key()
    print(f"{contenders.rounds} rounds; counts: {counts}; errors: {Counter(contenders.errors)}")
    assert max(counts) == limit
    # A cluster client may lose a reply in the crash, and so waste a take. The proxy loses none.
    assert route == "cluster" or (counts, contenders.errors) == ({limit}, [])

    assert libraries[0].run(calls * 20).count(True) == limit
    libraries[0].run([["reset", key_in(10, "last")]])
    assert libraries[1].run(calls) == [True]
