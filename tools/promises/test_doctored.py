#!/usr/bin/env python3
"""test_doctored.py HISTORY.jsonl.gz: damage a real history that passed (run.py --keep), of
loss-in-move or of feed, in each way up to 100 times. All must be caught."""
import collections
import gzip
import json
import random
import sys

import check
import feed

by_key, events, rng = collections.defaultdict(list), collections.defaultdict(list), random.Random(1)
for line in map(json.loads, gzip.open(sys.argv[1], "rt")):
    (events[line["e"]] if "e" in line else by_key[line["k"]]).append(line)
LOSSES = [f for f in events["fault"] if "t_accept" in f]


def damaged_losses(ops):
    """(the kind of damage, the key's requests, the losses)"""
    key, hits = ops[0]["k"], [f for f in LOSSES if check.gave_up(f, ops[0]["slot"])]
    if len(hits) != 1 or any(o["out"] == "unknown" or "px" in o for o in ops):
        return
    [loss] = hits
    plain = [o for o in ops if "once" not in o]
    puts = [o for o in plain if o["f"] in check.PUTS and o["out"] == "ok"]
    before = [o for o in puts if o["t1"] < loss["t_accept"]]
    after = [o for o in ops if o["t0"] > loss["t_accepted"] and o["out"] in check.ANSWERED]
    reads = sorted((o for o in after if "got" in o), key=lambda o: o["t0"])
    written = [o for o in after if o["f"] not in check.READS]

    def changing(o, **fields):
        bare = {k: v for k, v in o.items() if k != "ver"}
        return [bare | fields if p is o else p for p in ops], [loss]
    deleted = any(o["f"] in check.DELS for o in ops)
    if before and reads and reads[0]["got"] is None and not written and not deleted:
        yield "the slot is called intact", ops, [loss | {"intact": loss["lost_slots"]}]
        if len(reads) > 1 and reads[0]["t1"] < reads[-1]["t0"]:
            yield "a lost value comes back", *changing(reads[-1], got=before[-1]["v"])
            yield "a key goes back after the command", *changing(reads[0], got=before[-1]["v"])
    if not deleted and any(o["t0"] > loss["t_stopped"] for o in before):
        if reads and reads[0]["got"] is None:
            rest = {k: v for k, v in loss["salvage"].items() if k != key}
            yield "the salvage file lacks a write", ops, [loss | {"salvage": rest}]
        if old := [o for o in before if o["t1"] < loss["t0"]]:
            stale = {key: {"out": "ok", "got": old[-1]["v"]}}
            yield "the salvage file has an older value", ops, [loss | {"salvage": stale}]
    for o in ops if not deleted else ():
        if o.get("got") and o["t1"] < loss["t_accept"] and any(p["t1"] < o["t0"] for p in before):
            yield "a key goes back before the command", *changing(o, got=None)
        if o in reads and any(p in after and p["t1"] < o["t0"] for p in puts):
            yield "a write after the command is lost", *changing(o, got=None)
        if o in after and o in puts and (used := [p["ver"] for p in before if "ver" in p]):
            yield "a version is issued again", *changing(o, ver=max(used))


def damaged_feeds(ops, changes):
    """(the kind of damage, the key's requests, its changes)"""
    acked = [o for o in ops if check.changed(o) and o["f"] in check.PUTS]
    at = {c["v"]: i for i, c in enumerate(changes)}
    for o in rng.sample(acked, min(1, len(acked))):
        i = at[o["v"]]
        yield "a write is left out", ops, changes[:i] + changes[i + 1:]
        yield "a write comes twice", ops, changes[:i + 1] + changes[i:]
        yield "a refused write comes", [p | {"out": "fail"} if p is o else p for p in ops], changes
        if "ver" in o:
            wrong = changes[i] | {"ver": o["ver"] + 1}
            yield "a version is wrong", ops, [*changes[:i], wrong, *changes[i + 1:]]
        if earlier := [at[p["v"]] for p in acked if p["t1"] < o["t0"]]:
            swapped = list(changes)
            swapped[i], swapped[earlier[0]] = changes[earlier[0]], changes[i]
            yield "two writes swap", ops, swapped
    for o in ops:
        if o.get("got") and o.get("role") != "final" and "ver" not in o:
            i, unsure = at[o["got"]] + 1, {"f": "set", "k": o["k"], "v": "x", "out": "unknown"}
            shown = {"v": "x", "ver": 0, "t": o["t0"] - 0.001}
            yield "an uncommitted write comes", [*ops, unsure], [*changes[:i], shown, *changes[i:]]
    if not any("px" in o or o["out"] == "unknown" for o in ops):
        if gone := [c for c in changes if c["v"] is None]:
            yield "a deletion is left out", ops, [c for c in changes if c is not gone[0]]
        yield "a deletion is made up", ops, [{"v": None, "ver": 0, "t": 1e99}, *changes]
    if any(o["f"] == "incr" for o in ops) and len(changes) > 1:
        yield "an increment is left out", ops, changes[1:]


cases = collections.defaultdict(list)
if LOSSES:
    for ops in by_key.values():
        for kind, wrong, losses in damaged_losses(ops) if len(ops) < 300 else ():
            cases[kind].append(lambda o=wrong, f=losses: check.check_slot_through_losses([o], f))
else:
    lives = [life for life in events["feed"] if life["reader"] == "feed"]
    whole = feed.changes_by_key(feed.consume(lives, []))
    for key, ops in by_key.items():
        for kind, wrong, changes in damaged_feeds(check.merge_repeats(ops, print), whole[key]):
            cases[kind].append(lambda o=wrong, c=changes: list(feed.judge_key(o, c)))
missed = len(cases) < 8
for kind, judges in sorted(cases.items()):
    caught = [bool(judge()) for judge in rng.sample(judges, min(100, len(judges)))]
    print(f"{kind}: {sum(caught)} of {len(caught)} caught")
    missed |= not all(caught)
sys.exit(missed)
