#!/usr/bin/python3
"""A bidder that uses Gimbal's gateways, with redis-py as for a single Redis.

usage: bidder.py HOST:PORT[,HOST:PORT...]

Each auction looks up 40 of the keys profile:0 to profile:9999, and goes on with those that come in
time. One in ten is won, and adds a cent to spent:python exactly once. Ctrl-C ends it.
"""

import itertools
import random
import signal
import sys
import threading
import time
from typing import Any

import redis  # type: ignore[import]
from redis.backoff import NoBackoff  # type: ignore[import]
from redis.retry import Retry  # type: ignore[import]


class Gateways:
    """One connection, which turns to the next gateway when its own fails or falls silent."""

    def __init__(self, addresses: list[str], timeout: float, greeting: tuple[Any, ...]) -> None:
        self.addresses = itertools.cycle(random.sample(addresses, len(addresses)))
        self.timeout, self.greeting = timeout, greeting
        self.client: redis.Redis | None = None

    def call(self, *words: Any) -> Any:
        """Sends the command at most once."""
        try:
            if self.client is None:
                host, port = next(self.addresses).rsplit(":", 1)
                self.client = redis.Redis(
                    host, int(port), socket_timeout=self.timeout, retry=Retry(NoBackoff(), 0),
                    socket_connect_timeout=self.timeout, single_connection_client=True)
                self.client.execute_command(*self.greeting)
            return self.client.execute_command(*words)
        except (redis.ConnectionError, redis.TimeoutError):
            self.client = None
            raise


addresses = sys.argv[1].split(",")
# Replies come in order, so a write that waits for a failover must not be ahead of an auction.
reads = Gateways(addresses, 0.02, ("GIMBAL", "OPTIONS", "read-deadline-ms", 8))
writes = Gateways(addresses, 2, ("PING",))
client_id = random.getrandbits(64)
sequence = itertools.count(1)


def look_up(keys: list[str]) -> dict[str, bytes | None]:
    """The keys that came in time. None is for one that does not exist."""
    try:
        values = reads.call("MGET", *keys)
    except redis.RedisError:
        return {}
    return {key: value for key, value in zip(keys, values) if not isinstance(value, Exception)}


def charge(key: str, cents: int) -> None:
    """Every attempt has the same name, so one that was applied unheard is not applied again."""
    born = time.time()
    name = f"{next(sequence)}@{int(born * 1000)}"
    while True:
        try:
            writes.call("ONCE", client_id, name, 0, "INCRBY", key, cents)
            return
        except redis.RedisError:
            if time.time() - born > 50:  # The cluster remembers a name for 60 s.
                raise
            time.sleep(0.01)


stop = threading.Event()
signal.signal(signal.SIGINT, lambda *_: stop.set())
auctions = complete = absent = won = 0
while not stop.wait(0.005):
    profiles = look_up([f"profile:{number}" for number in random.sample(range(10_000), 40)])
    auctions += 1
    complete += len(profiles) == 40
    absent += list(profiles.values()).count(None)
    if auctions % 10 == 0:
        charge("spent:python", 1)
        won += 1
        print(f"{auctions} auctions, {complete} complete, {absent} absent keys, {won} won",
              flush=True)
