"""Readers of `gimbal changes`, and the rules by which their lines are judged.

A "feed" line of a history is one process of a reader: its name, its exit code, how it was ended,
and its whole lines, each with "t", the time when it came.
"""
import bisect
import collections
import itertools
import json
import os
import random
import signal
import subprocess
import threading
import time
from typing import Any, Iterator

import client
import salvage
from client import now

Line = dict[str, Any]
Finding = tuple[str, str]
BENCH = "b:"  # begins the keys of gimbal bench, whose requests are not recorded
EDITED = "}edited-"  # is in the keys that edits.py judges


class Reader(threading.Thread):
    """Keeps one reader going from its cursor. Now and then it is killed, stopped or paused."""

    def __init__(self, run: Any, name: str, *flags: str) -> None:
        super().__init__(name=name, daemon=True)
        self.runner, self.over = run, threading.Event()
        self.flags = ["--cursor", str(run.scratch / f"{name}.cursor"), *flags]
        self.rng = random.Random(f"{run.args.seed} {name}")
        self.lives: list[tuple[list[tuple[float, bytes]], int, int]] = []

    def live(self, *flags: str) -> None:
        store, chunks = self.runner.store, []
        command = [store.program, "changes", "--servers", ",".join(store.servers.values())]
        p = self.runner.net.spawn(self.name, [*command, *self.flags, *flags],
                                  stdout=subprocess.PIPE)

        def read() -> None:
            while data := os.read(p.stdout.fileno(), 1 << 20):
                chunks.append((now(), data))
                time.sleep(0.002)
        (reading := threading.Thread(target=read)).start()
        ending = 0
        if not flags:
            self.over.wait(self.rng.uniform(0.5, 5))
            if self.rng.random() < 0.3:
                p.send_signal(signal.SIGSTOP)
                time.sleep(self.rng.uniform(0.1, 1.5))
                p.send_signal(signal.SIGCONT)
                time.sleep(self.rng.uniform(0, 0.5))
            p.send_signal(ending := self.rng.choice((signal.SIGKILL, signal.SIGTERM)))
        reading.join(30)
        p.kill() if reading.is_alive() else None
        reading.join()
        self.lives.append((chunks, p.wait(), ending))
        p.stdout.close()

    def run(self) -> None:
        while not self.over.wait(self.rng.choice((0, self.rng.uniform(0, 1.5)))):
            self.live()

    def finish(self) -> list[Line]:
        self.over.set()
        self.join()
        self.live("--once")
        events = []
        for chunks, code, ending in self.lives:
            lines, rest = [], b""
            for t, data in chunks:
                *whole, rest = (rest + data).split(b"\n")
                lines += [shorten(json.loads(text)) | {"t": t} for text in whole]
            events.append({"e": "feed", "reader": self.name, "code": code, "ending": int(ending),
                           "lines": lines, "torn": bool(rest)})
        return events


def shorten(line: Line) -> Line:
    """Values by their names in the history."""
    value = line.get("value")
    if isinstance(value, dict) and client.shape(line["key"]) == "hash":
        return line | {"value": {name: client.shrink(v) for name, v in value.items()}}
    if isinstance(value, str) and not value.isdigit():
        return line | {"value": client.shrink(value)}
    return line


def groups_of(life: Line, found: list[Finding]) -> Iterator[list[Line]]:
    group: list[Line] = []
    for line in life["lines"]:
        if line.get("event") == "gap":
            found.append(("feed-gap", f"{life['reader']}: {line}"))
            continue
        group.append(line)
        if not line.get("more"):
            head = group[0]  # in a snapshot, keys have the versions of their last writes
            if any(part["slot"] != head["slot"] or part["version"] > head["version"]
                   or part["version"] < head["version"] and "event" not in head for part in group):
                found.append(("feed-order", f"a group is of several writes: {group[:3]}"))
            yield group
            group = []
    if (group or life["torn"]) and life["ending"] != signal.SIGKILL:
        found.append(("feed-order", f"{life['reader']} ended in the middle of a group"))


def consume(lives: list[Line], found: list[Finding]) -> list[list[Line]]:
    """The groups that a consumer takes. Only a kill excuses one that comes again."""
    taken: dict[tuple[int, int], list[Line]] = {}
    top: dict[int, int] = {}
    last: dict[int, int] = {}
    for life in lives:
        if life["code"] not in (0, -life["ending"]):
            found.append(("feed-ended", f"{life['reader']} ended with {life['code']}"))
        for group in groups_of(life, found):
            slot, version = group[0]["slot"], group[0]["version"]
            is_snapshot = group[0].get("event") == "snapshot"
            if version < last.get(slot, -1) + (not is_snapshot):
                found.append(("feed-order", f"after version {last[slot]} came {group[0]}"))
            last[slot] = version
            if version > top.get(slot, -1):
                top[slot], taken[slot, version] = version, group
            elif not is_snapshot and (slot, version) in taken:
                first, again = ([{**x, "t": 0} for x in g] for g in (taken[slot, version], group))
                if first != again and "event" not in first[0]:
                    found.append(("feed-wrong", f"{first[0]} came again as {again[0]}"))
            elif not is_snapshot and life["reader"] == "feed":
                found.append(("feed-order", f"{group[0]} came only after version {top[slot]}"))
        if life["code"]:
            last.clear()
    return list(taken.values())


def changes_by_key(groups: list[list[Line]]) -> dict[str, list[Line]]:
    """Each change as {"v" or "count", "ver", "t"}. A snapshot deletes the keys that it lacks."""
    changes = collections.defaultdict(list)
    keys_of: dict[int, set[str]] = collections.defaultdict(set)
    for group in groups:
        values = {line["key"]: line["value"] for line in group
                  if "key" in line and EDITED not in line["key"]}
        keys = {key.removesuffix("'") for key in values}
        keys_of[group[0]["slot"]] |= keys
        for key in keys_of[group[0]["slot"]] if "event" in group[0] else keys:
            value, shape = values.get(key), client.shape(key)
            if shape in ("count", "tally"):
                value = salvage.as_read(key, value, None).get("count") or None
            elif shape == "hash" and value is not None:
                value = value["a"] if value.keys() == {"a", "b"} and value["a"] == value["b"] \
                    else f"torn {value}"
            elif shape == "pair" and (value != values.get(key + "'") or "event" not in group[0]
                                      and not {key, key + "'"} <= values.keys()):
                value = f"torn {value} {values.get(key + chr(39))}"
            changes[key].append({"v": value, "ver": group[0]["version"], "t": group[-1]["t"],
                                 "snapshot": "event" in group[0]})
    return changes


def value_of(o: Line) -> Any:
    return o["count"] or None if "count" in o else o.get("got", o.get("v"))


def judge_key(ops: list[Line], changes: list[Line]) -> Iterator[Finding]:
    """`ops` has each ONCE request once. The key's changes are its writes, in an order that agrees
    with every answer; and what the feed has shown is not taken back by a later answer."""
    writes = [o for o in ops if o["f"] not in ("get", "getv") and o["out"] in ("ok", "unknown")
              and o.get("ver") != 0 and o.get("n") != 0]
    place = {c["v"]: i for i, c in enumerate(changes) if c["v"] is not None}
    by_version = {c["ver"]: i for i, c in enumerate(changes)}
    values = [c["v"] for c in changes if c["v"] is not None]
    if client.shape(ops[0]["k"]) in ("count", "tally"):
        if values != list(range(1, len(changes) + 1)) or len(values) > len(writes):
            yield "feed-wrong", f"{len(writes)} increments gave {values[:9]} to {values[-3:]}"
    elif strange := set(values) - {o.get("v") for o in writes}:
        yield "feed-wrong", f"no write that may have been applied had the value {min(strange)}"
    elif len(place) < len(values):
        yield "feed-wrong", "a value came twice"
    deletions = [o for o in writes if o["f"] in ("del", "delv")]
    if len(changes) - len(values) < sum(o["out"] == "ok" for o in deletions):
        yield "feed-missed", f"only {len(changes) - len(values)} deletions came"
    if len(changes) - len(values) > len(deletions) + sum("px" in o for o in writes):
        yield "feed-wrong", f"{len(changes) - len(values)} deletions came, more than were made"

    placed, is_write = [], set(map(id, writes))
    for o in ops:
        if o["out"] == "ok" and (value_of(o) is not None or id(o) in is_write and o.get("ver")):
            i = place.get(value_of(o)) if value_of(o) is not None else by_version.get(o["ver"])
            if i is None:
                yield "feed-missed", str(o)
            elif changes[i]["ver"] != o.get("ver", changes[i]["ver"]) \
                    or changes[i]["v"] != value_of(o):
                yield "feed-wrong", f"{changes[i]} for {o}"
            else:
                placed.append((o, i))
    known = sorted([(c["t"], i) for i, c in enumerate(changes)] + [(o["t1"], i) for o, i in placed])
    floors = list(itertools.accumulate((i for _, i in known), lambda a, b: max(a, b), initial=-1))
    for o, i in placed:
        before = changes[i - 1] if i else {"v": None, "ver": 0}
        if i < floors[bisect.bisect_left(known, (o["t0"], -1))] + (id(o) in is_write):
            yield "feed-order", f"a later change was known before {o}"
        elif id(o) in is_write and o.get("cond") not in (None, "nx", before["ver"]):
            yield "feed-wrong", f"{before} came just before {o}"
        elif o.get("cond") == "nx" and before["v"] and not any("px" in w for w in writes):
            yield "feed-wrong", f"{before} came just before {o}"


def judge_end(ops: list[Line], changes: list[Line]) -> Iterator[Finding]:
    """The last change is what the last read saw, unless the key was written or expired since."""
    finals = [o for o in ops if o.get("role") == "final" and o["out"] == "ok"]
    last, end = max(finals, key=lambda o: o["t1"], default=None), (changes or [{"v": None}])[-1]
    expiring = {o["v"] for o in ops if "px" in o}
    if last and value_of(last) != end["v"] and not expiring & {value_of(last), end["v"]}:
        yield "feed-missed", f"it ends with {end}, but {last}"


def judge(lives: list[Line], by_key: dict[str, list[Line]]) -> list[Finding]:
    """The reader 'feed' has followed from the first write. Others began later, with snapshots."""
    found: list[Finding] = []
    whole: dict[str, list[Line]] = {}
    for name in sorted({life["reader"] for life in lives}):
        changes = changes_by_key(consume([x for x in lives if x["reader"] == name], found))
        whole = whole or changes
        found += [("feed-wrong", f"nobody wrote {key[:40]}") for key in changes.keys() - by_key
                  if not key.startswith(BENCH)]
        for key, ops in by_key.items():
            mine = changes.get(key, [])
            rules = judge_key(ops, mine) if name == "feed" else judge_copy(whole.get(key, []), mine)
            found += [(kind, f"{name}, {key[:40]}: {why[:400]}")
                      for kind, why in itertools.chain(rules, judge_end(ops, mine))]
    return found


def judge_copy(whole: list[Line], changes: list[Line]) -> Iterator[Finding]:
    """Each of a later reader's changes and snapshots is the key's state at that version.
    Only a snapshot stands for earlier writes; one comes again if the reader was killed early."""
    for c in changes:
        i = bisect.bisect_right(whole, c["ver"], key=lambda w: w["ver"])
        if c["v"] != (whole[i - 1]["v"] if i else None):
            yield "feed-wrong", f"{c}, where the whole feed has {whole[i - 1:i]}"
    for a, b in zip(changes, changes[1:]):
        if not b["snapshot"] and (missed := [w for w in whole if a["ver"] < w["ver"] < b["ver"]]):
            yield "feed-missed", str(missed[0])
