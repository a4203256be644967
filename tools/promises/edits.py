"""Large collections are edited through the proxy, while a copy is kept from the change feed."""
import random
import threading
import time
from typing import Any

import client
import feed
import switch
from client import Error

KINDS, SLOTS, WRITERS = ("hash", "set", "zset", "list"), 4, 3


def apply(line: feed.Line, keys: dict[str, Any]) -> dict[Any, Any]:
    """The key's elements after the line, by name or by position."""
    edit, is_list = line.get("edit"), line["type"] == "list"
    given = edit["set"] if edit else line["value"] or {}
    if is_list and not edit:
        given = zip(line.get("positions", range(len(given))), given)
    elements = dict(keys[edit.get("from", line["key"])]) if edit else {}
    for name in edit["remove"] if edit else ():
        del elements[name]
    return elements | (dict.fromkeys(given) if line["type"] == "set" else dict(given))


def stored(address: str, key: str, kind: str) -> Any:
    [flat] = switch.replies(address, [[switch.READS[kind][0], key, *switch.READS[kind][1:]]])
    if kind in ("list", "set"):
        return flat if kind == "list" else dict.fromkeys(flat)
    return dict(zip(flat[::2], flat[1::2] if kind == "hash" else map(float, flat[1::2])))


class Editors:
    def __init__(self, run: Any) -> None:
        self.run, self.over, self.proxy = run, False, run.store.proxies["p1"]
        tags = {client.slot(str(n)): n for n in range(110_000)}
        self.keys = [(f"{{{tags[run.rng.randint(first, last)]}}}edited-{kind}", kind)
                     for first, last, _ in run.focus for kind in KINDS for _ in range(SLOTS)]
        self.writers = [threading.Thread(target=self.write, daemon=True,
                                         args=[random.Random(run.rng.random())])
                        for _ in range(WRITERS)]
        for writer in self.writers:
            writer.start()

    def command(self, rng: random.Random) -> list[Any]:
        key, kind = rng.choice(self.keys)
        names = [f"m{rng.randrange(3000)}".ljust(40, ".") for _ in range(rng.choice((1, 1, 20)))]
        pairs = [(rng.randrange(10**6), name) for name in names]
        if (luck := rng.random()) < 0.01:
            return rng.choice((["DEL", key + "2"], ["RENAME", key, key + "2"],
                               ["RENAME", key + "2", key], ["COPY", key, key + "2", "REPLACE"]))
        choices: dict[str, list[list[Any]]] = {
            "hash": [["HSET", *(w for pair in pairs for w in pair[::-1])], ["HDEL", *names]],
            "set": [["SADD", *names], ["SREM", *names], ["SPOP", 3]],
            "zset": [["ZADD", *(w for pair in pairs for w in pair)], ["ZPOPMIN", 3],
                     ["ZREMRANGEBYRANK", 5, 9], ["ZINCRBY", 1, names[0]]],
            "list": [[rng.choice(("LPUSH", "RPUSH")), *names], ["LPOP", 3], ["LTRIM", 2, -3],
                     ["LSET", 7, names[0]], ["LREM", 1, names[0]]]}
        verb, *words = choices[kind][0] if luck < 0.6 else rng.choice(choices[kind][1:])
        return [verb, key, *words]

    def write(self, rng: random.Random) -> None:
        while not self.over:
            answers = switch.replies(self.proxy, [self.command(rng) for _ in range(10)])
            self.run.tally["edits made"] += sum(not isinstance(r, Error) for r in answers)
            time.sleep(0.04)

    def stop(self) -> None:
        self.over = True
        for writer in self.writers:
            writer.join()

    def judge(self, lives: list[feed.Line]) -> None:
        """What one reader's lines add up to is what the cluster has."""
        copy: dict[str, Any] = {}
        for group in feed.consume(lives, []):
            lines = [line for line in group if feed.EDITED in line.get("key", "")]
            self.run.tally["edits read"] += sum("edit" in line for line in lines)
            try:
                changed = {line["key"]: apply(line, copy) for line in lines}
            except KeyError as lacking:
                return self.run.problem("feed-wrong", f"{str(lines)[:300]} needs {lacking}")
            if "event" in group[0]:
                copy = {k: v for k, v in copy.items() if client.slot(k) != group[0]["slot"]}
            copy |= changed
        for key, kind in [(key + end, kind) for key, kind in self.keys for end in ("", "2")]:
            mine = copy.get(key, {})
            if stored(self.proxy, key, kind) != (
                    [mine[position] for position in sorted(mine)] if kind == "list" else mine):
                self.run.problem("feed-missed", f"{lives[0]['reader']}'s copy of {key} differs")
