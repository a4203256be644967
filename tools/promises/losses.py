"""The judge of slots that `gimbal accept-loss` has given up. A loss is a fault with these fields:

hit, t_round         the servers that were lost; when the round, and so its move, began
t_stopped, t_sure    when they had stopped; when their last answers had surely arrived
t_accept, t_accepted when the command began and ended
lost_slots           the slots that it printed; of those it called some `intact`, and some `empty`
salvage              {key: the read that its record in the salvage file amounts to}

A slot goes back once, at one moment while the command runs, to a state that it had. No version is
issued again. A write that a surviving server must have is served, or the file has its key's last
value. Before and after that moment, every other rule holds.
"""

import itertools
from typing import Any

import check

Line = dict[str, Any]
Ops = list[Line]  # of one key
Found = list[tuple[str, str]]

# How many moments, and sides for the requests that span one, are tried. Too few can fail a sound
# history, but can pass no other.
TRIES = 6
INSTANT_S = 1e-6


def among(slot: int, ranges: list[list[int]]) -> bool:
    return any(first <= slot <= last for first, last in ranges)


def gave_up(loss: Line, slot: int) -> bool:
    return among(slot, loss["lost_slots"]) and not among(slot, loss["intact"])


def value_of(o: Line) -> Any:
    return o.get("count", o.get("got", o.get("v")))


def is_counter(ops: Ops) -> bool:
    return any("count" in o or o["f"] == "incr" for o in ops)


def reads_of(ops: Ops) -> Ops:
    reads = (o for o in ops if o["f"] in check.READS and o["out"] == "ok")
    return sorted(reads, key=lambda o: o["t1"])


def surely_wrote(o: Line) -> bool:
    """Whether this very attempt wrote. One with ONCE may only repeat an earlier outcome."""
    return check.changed(o) and "once" not in o


def moments(keys: list[Ops], loss: Line) -> list[float]:
    """Just before a read first shows a change, and the ends of the slot's longest silences."""
    began, ended = loss["t_accept"], loss["t_accepted"]
    answers = (o for ops in keys for o in ops if o["out"] in check.ANSWERED)
    ends = sorted(o["t1"] for o in answers if o["t1"] > began)
    silences = [
        (a, min(b - INSTANT_S, ended))
        for a, b in zip([began, *ends], [*ends, check.INF])
        if a <= ended
    ]
    changes = sorted(
        min(b["t1"] - INSTANT_S, ended)
        for ops in keys
        for a, b in itertools.pairwise(reads_of(ops))
        if b["t1"] > began and value_of(a) != value_of(b)
    )
    longest = sorted(silences, key=lambda s: s[0] - s[1])[:TRIES]
    return changes[:1] + [t for silence in longest for t in silence]


def owed_since(keys: list[Ops], loss: Line) -> float:
    """A survivor has every write that began after this: it had the slot, or nobody else ran."""
    taken = [o["t1"] for ops in keys for o in ops if at_a_survivor(o, loss)]
    return min([loss["t_stopped"], *taken])


def at_a_survivor(o: Line, loss: Line) -> bool:
    survivor = o["srv"].startswith("s") and o["srv"] not in loss["hit"]
    return survivor and surely_wrote(o) and o["t0"] > loss["t_round"]


def torn(keys: list[Ops], loss: Line, until: float) -> Found:
    """The slot must not keep one write, and lack another that had ended before that one began."""
    kept, lost = [], []
    for ops in keys:
        writes = [o for o in ops if surely_wrote(o) and o["t1"] < loss["t_accept"]]
        after = (o for o in reads_of(ops) if loss["t_accepted"] < o["t0"] and o["t1"] < until)
        shown = {o["got"] for o in after if "got" in o}
        for w in (w for w in writes if "v" in w and w["v"] in shown):
            kept.append(w)
            lost += [o for o in writes if o["t0"] > max(w["t1"], loss["t_round"])]
        if None in shown and not any(o["f"] in check.DELS or "px" in o for o in ops):
            lost += [o for o in writes if o["t0"] > loss["t_round"]]
    if not kept or not lost:
        return []
    first, last = min(lost, key=lambda o: o["t1"]), max(kept, key=lambda o: o["t0"])
    why = f"a slot lost one write and kept a later one: {check.show(first)}  |  {check.show(last)}"
    return [("recover", why)] if first["t1"] < last["t0"] else []


def check_slot(keys: list[Ops], losses: list[Line]) -> Found:
    """Nothing if some moment for each loss explains every key, or what the likeliest leaves."""
    slot = keys[0][0]["slot"]
    losses = [f | {"t_owed": owed_since(keys, f)} for f in losses if gave_up(f, slot)]
    nexts = [f["t_accept"] for f in losses[1:]] + [check.INF]
    found = [v for f, until in zip(losses, nexts) for v in torn(keys, f, until)]
    ranked = itertools.product(*(enumerate(moments(keys, f)) for f in losses))
    likeliest, *others = (
        [f | {"moment": moment} for f, (_, moment) in zip(losses, choice)]
        for choice in sorted(ranked, key=lambda c: sum(rank for rank, _ in c))[: TRIES**2]
    )
    verdicts = [check_key(ops, likeliest) for ops in keys]
    suspects_first = [ops for _, ops in sorted(zip(verdicts, keys), key=lambda e: not e[0])]
    if any(verdicts) and all(any(check_key(ops, c) for ops in suspects_first) for c in others):
        found += itertools.chain(*verdicts)
    return found


def check_key(ops: Ops, losses: list[Line]) -> Found:
    """A request that spans a loss's moment is on one side of it or the other."""
    if not losses:
        return check.check_key(ops)
    moment, verdicts = losses[0]["moment"], []
    answered = sorted((o for o in ops if o["out"] in check.ANSWERED), key=lambda o: o["t1"])
    spanning = [o for o in answered if o["t0"] <= moment < o["t1"]]
    values = [None, *(value_of(o) for o in answered if o["out"] == "ok" and o["t1"] <= moment)]
    unchanged = [o for o in reads_of(spanning) if value_of(o) == values[-1]]
    prefixes = [spanning[:n] for n in range(min(len(spanning), TRIES) + 1)]
    for sooner in [*prefixes, unchanged, *([o] for o in spanning[1:TRIES])]:
        verdicts.append(check_both_sides(ops, losses[0], losses[1:], set(map(id, sooner))))
        if not verdicts[-1]:
            return []
    return verdicts[0]


def nameless(o: Line) -> Line:
    """The request, if its outcome may have been lost."""
    return {k: v for k, v in check.forget(o).items() if k not in ("once", "cond")}


def check_both_sides(ops: Ops, loss: Line, rest: list[Line], sooner: set[int]) -> Found:
    early, late, key = [], [], {"k": ops[0]["k"], "slot": ops[0]["slot"], "srv": ""}
    for o in ops:
        if o["t1"] <= loss["moment"] or id(o) in sooner:
            early.append(o)
        elif o["t0"] < loss["t_sure"] or o["out"] == "unknown" and o["t0"] <= loss["moment"]:
            early.append(check.forget(o))
        else:
            late.append(o)
    named = [o for o in early if "once" in o and o["out"] != "fail"]
    older = {o["once"] for o in named if o["t0"] <= loss["t_owed"]}
    fresh = (o for o in early if check.changed(o) and o.get("once") not in older)
    saved = []
    if any(o["t0"] > loss["t_owed"] or at_a_survivor(o, loss) for o in fresh):
        if key["k"] not in loss["salvage"] and not among(key["slot"], loss["empty"]):
            return check_key(ops, rest)  # so it must be served
        end = max(o["t1"] for o in early) + INSTANT_S
        read = {"f": "get", "role": "salvage", "out": "ok", "t0": end, "t1": end}
        absent: Line = {"count": 0} if is_counter(ops) else {"got": None}
        saved = [key | read | loss["salvage"].get(key["k"], absent)]
    found = check.check_key(early + saved) if early else []
    tried = {o["once"] for o in named}
    late = [nameless(o) if o.get("once") in tried else o for o in late]
    top = max([{"ver": 0}, *early, *saved], key=lambda o: o.get("ver", 0))
    found += [
        ("version", f"{check.show(top)}  |  {check.show(o)}")
        for o in late
        if check.changed(o) and o.get("ver", check.INF) <= top["ver"]
    ]
    return found + (check_afterwards(key, early, late, loss, rest) if late else [])


def check_afterwards(key: Line, early: Ops, late: Ops, loss: Line, rest: list[Line]) -> Found:
    """The key goes on from one earlier value or from none; in an empty slot, from none."""
    on_its_way = [o for o in early if o["out"] == "unknown" and o["t1"] > loss["t_sure"] - 1]
    empty = among(key["slot"], loss["empty"])
    if is_counter(early + late):
        return check_key([*map(nameless, on_its_way if empty else early), *late], rest)
    late = [*late, *map(nameless, on_its_way)]
    old = {o["v"] for o in early if not empty and "v" in o and o["out"] in ("ok", "unknown")}
    shown = dict.fromkeys(o["got"] for o in reads_of(late) if o["got"] in old)
    long_ago, verdicts = loss["t_round"] - 1, []
    put = key | {"f": "set", "out": "ok", "t0": long_ago, "t1": long_ago, "role": "survivor"}
    for value in [*shown, None, *["survivor/1"] * bool(old)]:
        verdicts.append(check_key([put | {"v": value}] * bool(value) + late, rest))
        if not verdicts[-1]:
            return []
    return min(verdicts, key=len)
