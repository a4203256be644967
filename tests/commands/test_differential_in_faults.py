"""Several clients use one slot through the proxy, while it moves and its servers are killed.

Each has keys of its own, whose every reply is compared with a real Redis's. They also share large
collections, with changes whose order does not matter, and those are compared at the end. Redis 7.0
has no expiry of fields, so those are compared with their deadlines.
"""

import os
import random
import time

from harness import Connection, Error, repeating, slot_of, within

from .random_collections import KEYS, RandomCollections, comparable
from .test_differential import typed

SEED = int(os.environ.get("SEED", 1))
SLOT = slot_of("t")
CLIENTS = 4
SHARED_READS = [
    ("HGETALL", "{t}counts"),
    ("ZRANGE", "{t}scores", 0, -1, "WITHSCORES"),
    ("SMEMBERS", "{t}seen"),
    ("PFCOUNT", "{t}reach"),
    ("BITCOUNT", "{t}bits"),
    ("LLEN", "{t}events"),
    ("GET", "{t}scripted"),
]
# It writes and then returns an error, so a repeat by the proxy must not run it again.
LIMITER = "redis.call('incr', KEYS[1]) return redis.error_reply('LIMIT reached')"


def now_ms():
    return time.time() * 1000


def agree(request, ours, theirs):
    # After an attempt whose reply was lost, the proxy cannot vouch that an error applied nothing.
    if isinstance(ours, Error) and ours.code == "UNCERTAIN":
        return isinstance(theirs, Error) and theirs in ours
    return typed(comparable(request, ours)) == typed(comparable(request, theirs))


class Comparer:
    def __init__(self, number, gimbal, redis):
        self.prefix, self.gimbal, self.redis = f"{{t}}{number}:", gimbal, redis
        self.generator = RandomCollections(seed=SEED * 100 + number, names=1000)
        self.random, self.steps = self.generator.random, 0

    def own(self, word):
        return word.replace("{t}", self.prefix) if isinstance(word, str) else word

    def step(self):
        batch = [list(map(self.own, request)) for request in self.generator.requests(10)]
        for request, *replies in zip(
            batch, self.gimbal.pipeline(batch), self.redis.pipeline(batch)
        ):
            assert agree(request, *replies), (SEED, request[:20], str(replies)[:500])
        for kind, keys in KEYS.items():
            for key in map(self.own, keys):
                if self.redis.call("TYPE", key) not in (kind, "none"):
                    assert self.gimbal.call("DEL", key) == self.redis.call("DEL", key)
        self.change_shared_keys()
        self.steps += 1

    def change_shared_keys(self):
        user = self.random.randrange(5000)
        batch = [
            ("HINCRBY", "{t}counts", user, 1),
            ("ZINCRBY", "{t}scores", 1, user),
            ("SADD", "{t}seen", f"user-{user:020}"),
            ("PFADD", "{t}reach", *(self.random.random() for _ in range(10))),
            ("SETBIT", "{t}bits", user * 100, 1),
            ("RPUSH", "{t}events", user),
            ("EVAL", LIMITER, 1, "{t}scripted"),
        ]
        self.redis.pipeline(batch)
        *replies, limited = self.gimbal.pipeline(batch)
        assert not any(isinstance(reply, Error) for reply in replies), replies
        assert "LIMIT reached" in limited


class Segments:
    """One hash whose fields expire one by one, all the time."""

    SLACK_MS = 10

    def __init__(self, names, gimbal):
        self.key, self.names, self.gimbal = f"{{t}}segments{names}", names, gimbal
        self.random, self.deadlines = random.Random(SEED + names), {}
        self.steps = self.expired = 0

    def step(self):
        fields = [f"segment-{self.random.randrange(self.names):010}" for _ in range(20)]
        deadline = int(now_ms()) + self.random.choice([5, 50, 500, 3000])
        pairs = [word for field in fields for word in (field, deadline)]
        assert self.gimbal.call("HSETEX", self.key, "PXAT", deadline, "FIELDS", 20, *pairs) == 1
        self.deadlines.update(dict.fromkeys(fields, deadline))

        began = now_ms()
        replies = self.gimbal.pipeline(
            [("MULTI",), ("HLEN", self.key), ("HGETALL", self.key), ("EXEC",)]
        )
        ended = now_ms()
        size, words = replies[-1]
        alive = dict(zip(words[::2], map(int, words[1::2])))
        assert size == len(alive) and alive.items() <= self.deadlines.items(), SEED
        assert all(deadline > began - self.SLACK_MS for deadline in alive.values()), SEED
        for field in self.deadlines.keys() - alive.keys():
            # It is forgotten here, so the check above fails if it comes back.
            assert self.deadlines.pop(field) <= ended + self.SLACK_MS, (SEED, field)
            self.expired += 1
        self.steps += 1


def test_replies_are_those_of_redis_through_moves_and_kills(new_cluster, new_redis):
    cluster, (address, redis) = new_cluster(servers=5), new_redis()
    proxy, draw = cluster.add_proxy("--threads", 2, "--timeout-ms", 30_000), random.Random(SEED)
    comparers = [
        Comparer(number, cluster.connect(proxy.name), Connection(int(address.split(":")[1])))
        for number in range(CLIENTS)
    ]
    segments = [Segments(names, cluster.connect(proxy.name)) for names in (30, 2000)]
    clients = comparers + segments

    def let_them_work():
        wanted = [client.steps + 20 for client in clients]
        # A client that has failed takes no more steps, and its error is raised at the end.
        within(20, lambda: all(client.steps >= n for client, n in zip(clients, wanted)))

    with repeating(*(client.step for client in clients)):
        for way in ["--ownership-first", "--through-backups", "--copy-first"] * 2:
            let_them_work()
            tablet = cluster.tablet(SLOT)
            target = draw.choice(cluster.outsiders(tablet))
            cluster.admin("move", SLOT, "--to", target, way, "--max-rate", "300K", "--no-wait")
            let_them_work()
            victim = draw.choice([target, tablet["owner"], cluster.tablet(SLOT)["owner"]])
            cluster[victim].restart()
            let_them_work()
            cluster.wait_healthy()

    gimbal = cluster.connect(proxy.name)
    for request in SHARED_READS:
        assert agree(request, gimbal.call(*request), redis.call(*request)), (SEED, request)
    print([client.steps for client in clients], [hash.expired for hash in segments])
    assert min(client.steps for client in clients) >= 360
    assert min(hash.expired for hash in segments) > 100
