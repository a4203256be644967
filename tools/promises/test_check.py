#!/usr/bin/env python3
"""Tests of the checker: histories that it must reject, that it must accept, and its search against brute force."""
import itertools, random, re, time, unittest
import check, losses, round


def op(f, t0, t1, out="ok", **fields):
    return {"c": "c", "role": "mixed", "srv": "s1", "slot": 1, "k": "k", "f": f, "t0": t0, "t1": t1, "out": out, **fields}

def put(v, t0, t1, out="ok", **kw): return op("set", t0, t1, out, v=v, **kw)
def putv(v, ver, t0, t1, out="ok", **kw): return op("setv", t0, t1, out, v=v, **kw, **({} if ver is None else {"ver": ver}))
def get(v, t0, t1, **kw): return op("get", t0, t1, got=v, **kw)
def getv(v, ver, t0, t1, **kw): return op("getv", t0, t1, got=v, ver=ver, **kw)
def fault(t0, t1, **kw): return {"e": "fault", "what": "x", "t0": t0, "t1": t1, **kw}
def meta(**kw): return {"e": "meta", "min_ok": 0, "gimbal": True, **kw}
def kinds(history): return set(check.check([*history, meta()])["violations"]) - {"unread"}

U, F, C, LIN, ONCE = "unknown", "fail", "conflict", "linearizability", "7 1"
A, CUT = putv("a", 5, 0, 1), fault(10, 20, style="beyond", t_cut=10, t_sure=10.3, t_asked=15)
BAD = {  # name: (exactly the rules that must fire, history)
    "stale read": ({"stale-read", LIN}, [put("a", 0, 1), put("b", 2, 3), get("a", 4, 5)]),
    "missing after a write": ({"stale-read", LIN}, [put("a", 0, 1), get(None, 2, 3)]),
    "lost write": ({"lost-write", LIN}, [put("a", 0, 1), put("b", 2, 3), get("a", 9, 10, role="final")]),
    "lost key": ({"lost-write", LIN}, [put("a", 0, 1), get(None, 9, 10, role="final")]),
    "deleted key comes back": ({"lost-write", LIN}, [put("a", 0, 1), op("del", 2, 3, n=1), get("a", 9, 10, role="final")]),
    "new, then old, during one write": ({LIN}, [put("a", 0, 1), put("b", 2, 4), get("b", 2.1, 2.2), get("a", 2.3, 2.4)]),
    "unknown write seen, then unseen": ({LIN}, [put("a", 0, 1), put("b", 2, 3, U), get("b", 4, 5), get("a", 6, 7)]),
    "unknown write applied twice": ({LIN}, [put("a", 0, 1, U), get("a", 2, 3), put("b", 4, 5), get("a", 6, 7)]),
    "unknown delete applied twice": ({LIN}, [A, op("del", 2, 3, U), get(None, 4, 5), put("b", 6, 7), get(None, 8, 9)]),
    "readers disagree on the order": ({LIN}, [put("a", 0, 1), put("b", 0, 1), get("a", 2, 3), get("b", 4, 5)]),
    "read from the future": ({LIN}, [get("a", 0, 1), put("a", 2, 3, U)]),
    "two deletes of one value": ({LIN}, [A, op("del", 2, 3, n=1), op("del", 2, 3, n=1)]),
    "delete misses a key": ({LIN}, [A, op("delv", 2, 3, ver=0)]),
    "value from nowhere": ({"phantom", LIN}, [A, get("corrupt x", 2, 3)]),
    "refused write visible": ({"refused-visible", LIN}, [put("a", 0, 1, F), get("a", 2, 3)]),
    "conflicting write visible": ({"refused-visible", LIN}, [A, putv("b", 5, 2, 3, C, cond=4), get("b", 4, 5)]),
    "refused delete visible": ({"stale-read", LIN}, [A, op("del", 2, 3, F), get(None, 4, 5)]),
    "version falls": ({"version", LIN}, [A, putv("b", 4, 2, 3)]),
    "version reused at once": ({"version", LIN}, [A, putv("b", 5, 0, 1)]),
    "version restarts after DELV": ({"version", LIN}, [A, op("delv", 2, 3, ver=6), putv("b", 6, 4, 5)]),
    "version restarts after DEL": ({"version", LIN}, [A, op("del", 2, 3, n=1), put("b", 4, 5), getv("b", 1, 6, 7)]),
    "no version left for the DEL": ({LIN}, [A, op("del", 2, 3, n=1), putv("b", 6, 4, 5)]),
    "version restarts after expiry": ({"version", LIN}, [putv("a", 5, 0, 1, px=1000), putv("b", 5, 4, 5)]),
    "expires early": ({"stale-read", LIN}, [putv("a", 5, 0, 1, px=9000), get(None, 4, 5)]),
    "never expires": ({"lost-write", LIN}, [putv("a", 5, 0, 1, px=2000), get("a", 4, 5, role="final")]),
    "outlives a racing expiry": ({"expired-visible", LIN}, [putv("a", 5, 0, 1, px=100, race=True), get("a", 2, 3)]),
    "IFVERSION holds after expiry": ({LIN}, [putv("a", 5, 0, 1, px=100, race=True), putv("b", 6, 2, 3, cond=5)]),
    "expiry takes a later value": ({LIN}, [putv("a", 5, 0, 1, px=3000, race=True), put("b", 2, 2.5), get(None, 5, 6)]),
    "expired, then back": ({LIN}, [putv("a", 5, 0, 1, px=2000, race=True), get(None, 2.1, 2.2), get("a", 2.3, 2.4)]),
    "expiry uncovers the value before": ({"stale-read", LIN}, [A, putv("b", 6, 2, 3, px=100, race=True), get("a", 4, 5)]),
    "increment lost": ({"counter"}, [op("incr", 0, 1, count=1), op("get", 2, 3, count=0)]),
    "two increments, one value": ({"counter"}, [op("incr", 0, 1, count=1), op("incr", 0, 1, count=1)]),
    "increment applied twice": ({"counter"}, [op("incr", 0, 1, U), op("incr", 0, 1, F), op("incr", 2, 3, count=3)]),
    "p99 doubles in a move": ({"p99"}, [meta(max_p99_ratio=1.5), get(None, 0, 0.1), get(None, 2, 2.2),
                                        {"e": "move", "t0": 2, "t1": 4, "slots": [0, 9], "faulted": True}]),
    "SET keeps the version": ({"version", LIN}, [A, put("b", 2, 3), getv("b", 5, 4, 5)]),
    "version too large": ({"version"}, [putv("a", 2**53 + 1, 0, 1)]),
    "version order against read order": ({LIN}, [A, putv("b", 6, 0, 1), get("a", 2, 3)]),
    "one write, two versions": ({"applied-twice", LIN}, [A, getv("a", 6, 2, 3)]),
    "two win one IFVERSION": ({"conditional", LIN}, [A, putv("b", 6, 2, 3, cond=5), putv("c", 7, 2, 3, cond=5)]),
    "an unknown one wins too": ({"conditional", LIN}, [A, putv("b", 6, 2, 3, cond=5), putv("c", None, 2, 3, U, cond=5), get("c", 4, 5)]),
    "IFVERSION ignored": ({LIN}, [A, putv("b", 6, 2, 3, cond=4)]),
    "two win NX": ({LIN}, [putv("a", 1, 0, 1, cond="nx"), putv("b", 2, 0, 1, cond="nx")]),
    "false conflict": ({LIN}, [A, putv("b", 5, 2, 3, C, cond=5)]),
    "conflict with a wrong version": ({LIN}, [A, putv("b", 9, 2, 3, C, cond=4)]),
    "repeat runs again": ({"once"}, [putv("a", 5, 0, 1, once=ONCE), putv("a", 6, 2, 3, once=ONCE)]),
    "repeat conflicts with itself": ({"once"}, [A, putv("b", 6, 2, 3, cond=5, once=ONCE), putv("b", 6, 4, 5, C, cond=5, once=ONCE)]),
    "repeat hides its first run": ({"refused-visible", LIN}, [A, putv("b", None, 2, 3, U, cond=5, once=ONCE), getv("b", 6, 4, 5),
                                                              putv("b", 6, 6, 7, C, cond=5, once=ONCE)]),
    "repeat says the same but writes": ({"stale-read", LIN}, [putv("a", 5, 0, 1, once=ONCE), put("b", 2, 3),
                                                              putv("a", 5, 4, 5, once=ONCE), get("a", 6, 7)]),
    "late replay that writes": ({"stale-read", LIN}, [putv("a", 5, 0, 1, once=ONCE), put("b", 2, 3),
                                                      putv("a", 5, 63, 64, once=ONCE), get("a", 65, 66)]),
    "repeat of the last seq rejected": ({"once"}, [putv("a", 5, 0, 1, once=ONCE), putv("a", None, 2, 3, F, once=ONCE, repeat="last", err="ERR")]),
    "slow answer": ({"slow"}, [put("a", 0, 2.2)]),
    "silence while another is down": ({"slow"}, [put("a", 1, 3.3, U), fault(0, 9, down={"s2": {"t0": 0, "t1": 9}}, cut=[["s1", "s2"]])]),
    "late before the pause began": ({"slow"}, [put("a", 0, 2.3, U), fault(2.2, 9, down={"s1": {"t0": 2.2, "t1": 9}})]),
    "acknowledged alone": ({"acked-alone"}, [put("a", 2, 3), fault(0, 9, alone=["s1"], t_sure=1, t_undo=8)]),
    "CLUSTERDOWN within the promise": ({"clusterdown"}, [put("a", 0, 1, F, err="CLUSTERDOWN")]),
    "reply outside the interface": ({"protocol"}, [put("a", 0, 1, U, err="BAD")]),
    "too few operations": ({"too-few"}, [meta(min_ok=2), A, put("b", 2, 3, F)]),
    "a command never worked": ({"too-few"}, [meta(need=["readonly"]), A]),
    "nothing served in a move": ({"too-few"}, [A, {"e": "move", "t0": 2, "t1": 4, "slots": [0, 9], "faulted": False}]),
    "old seq rejected": ({"once"}, [putv("a", 5, 0, 1, once=ONCE), putv("a", None, 2, 3, F, once=ONCE, repeat="old", err="ERR")]),
    "ONCE INCR counts twice": ({"once"}, [op("incr", 0, 1, count=1, once=ONCE), op("incr", 2, 3, count=2, once=ONCE)]),
    "ONCE INCR counts twice in silence": ({"counter"}, [op("incr", 0, 1, U, once=ONCE), op("incr", 2, 3, count=2, once=ONCE)]),
    "ONCE DEL runs again": ({"once"}, [A, op("del", 2, 3, n=1, once=ONCE), op("del", 4, 5, n=0, once=ONCE)]),
    "ONCE SET runs again": ({"stale-read", LIN}, [put("a", 0, 1, once=ONCE), put("b", 2, 3), put("a", 4, 5, once=ONCE), get("a", 6, 7)]),
    "the proxy's retry counts twice": ({"counter"}, [op("incr", 0, 1, count=1, srv="p1"), op("incr", 2, 3, count=3, srv="p1")]),
    "a late key of an MGET is nil": ({"stale-read", LIN}, [A, get(None, 2, 3, srv="p1", mget=True)]),
    "pipelined reads go backwards": ({"order"}, [A, put("b", 2, 3), get("b", 2, 3, pipe="p", i=0), get("a", 2, 3.1, pipe="p", i=1)]),
    "a read overtakes its write": ({"order"}, [A, put("b", 2, 3, pipe="p", i=0), get("a", 2, 3.1, pipe="p", i=1)]),
    "pipelined writes swap": ({"order"}, [put("a", 0, 1, pipe="p", i=0), put("b", 0, 1.1, pipe="p", i=1), get("a", 2, 3)]),
    "order holds across a refusal": ({"order"}, [put("a", 0, 1, pipe="p", i=0), put("x", 0, 1.1, F, pipe="p", i=1), get(None, 0, 1.2, pipe="p", i=2)]),
    "pipelined increments swap": ({"order"}, [op("incr", 0, 1, count=2, pipe="p", i=0), op("incr", 0, 1.1, count=1, pipe="p", i=1)]),
    "MOVED through the proxy": ({"proxy-leak"}, [put("a", 0, 1, F, srv="p2", err="MOVED")]),
    "the proxy hangs up": ({"proxy-leak"}, [put("a", 0, 1, U, srv="p1", err="BROKEN")]),
    "the proxy gives up": ({"proxy-gave-up"}, [put("a", 0, 1, U, srv="p1", err="UNCERTAIN"), fault(0, 9)]),
    "the proxy is slow": ({"proxy-slow"}, [put("a", 0, 2.5, srv="p1"), fault(0, 9)]),
    "the proxy outlasts its timeout": ({"proxy-timeout"}, [put("a", 0, 3.2, srv="p1"), fault(0, 9, style="beyond")]),
    "a limping server is slow": ({"slow-limping"}, [put("a", 0, 2.2), fault(0, 9, style="strain", limper="s1")]),
    "a server behind a capped link is slow": ({"slow-link"}, [put("a", 0, 2.2), fault(0, 9, style="strain", limper="s1", shared=True)]),
    "another is slow meanwhile": ({"slow"}, [put("a", 0, 2.2), fault(0, 9, style="strain", limper="s2")]),
    "OOM for a read": ({"oom-stored"}, [meta(filled=True), op("get", 0, 1, F, err="OOM")]),
    "OOM for deleting a stored key": ({"oom-stored"}, [meta(filled=True), op("del", 0, 1, F, err="OOM", stored=True)]),
    "OOM with room": ({"oom"}, [put("a", 0, 1, F, err="OOM")]),
    "TRYAGAIN in a move without faults": ({"move-error"}, [meta(only_moved=True), put("a", 0, 1, F, err="TRYAGAIN")]),
    "CLUSTERDOWN for a slot that was not lost": ({"clusterdown"}, [meta(copies_lost_at=0, lost=[[5, 9]]), put("a", 1, 2, F, err="CLUSTERDOWN")]),
    "CLUSTERDOWN after a shutdown is over": ({"clusterdown"}, [fault(0, 1, style="beyond"), put("a", 2, 3, F, err="CLUSTERDOWN")]),
    "a shutdown loses its last moment": ({"lost-write", LIN}, [A, put("b", 9.8, 9.9), fault(10, 20, style="beyond"), get("a", 21, 22, role="final")]),
    "a power cut loses over a second": ({"lost-write", LIN}, [A, put("b", 8.8, 8.9), CUT, get("a", 21, 22, role="final")]),
    "a stale read just before a power cut": ({"stale-read", LIN}, [A, put("b", 9.2, 9.3), get("a", 9.4, 9.5), CUT]),
    "a version is issued again after a power cut": ({"version"}, [A, putv("b", 6, 9.5, 9.6), CUT, putv("c", 6, 21, 22)]),
    "disks are served unasked": ({"served-unasked"}, [A, CUT, get("a", 12, 13)]),
    "a scan misses a key": ({"scan"}, [{"e": "scan", "t0": 0, "t1": 1, "missing": ["k"]}]),
    "the runner saw a problem": ({"rig"}, [A, {"e": "problem", "kind": "rig", "why": "missed the move"}]),
}
GOOD = {
    "unknown write never lands": [A, put("b", 2, 3, U), get("a", 9, 10, role="final")],
    "unknown write lands much later": [put("a", 0, 1, U), put("b", 2, 3), get("b", 4, 5), get("a", 50, 51, role="final")],
    "unknown delete lands after a later write": [op("del", 0, 1, U), put("a", 2, 3), get(None, 4, 5, role="final")],
    "two unknown deletes, both needed": [op("del", 0, 1, U), op("delv", 0, 1, U), A, get(None, 2, 3), put("b", 4, 5), get(None, 6, 7)],
    "unread unknown write explains DEL": [put("a", 0, 1, U), get(None, 2, 3), op("del", 4, 5, n=1)],
    "unread unknown write explains a conflict": [A, put("b", 2, 3, U), putv("c", 9, 4, 5, C, cond=5)],
    "chain of unknowns": [A, op("delv", 2, 3, U, cond=5), putv("b", None, 2, 3, U, cond="nx"), getv("b", 7, 8, 9)],
    "the conditional unknown must be spent first": [A, op("del", 2, 3, U), op("delv", 2, 3, U, cond=5), get(None, 4, 5), put("b", 6, 7), get(None, 8, 9)],
    "an unknown write must be saved for later": [put("u", 0, 2, U), put("a", 1, 2), op("del", 1, 3, n=1), putv("b", 4, 2.5, 3),
                                                 putv("c", 6, 8, 9, cond=5)],
    "concurrent writes, earlier one wins": [put("a", 0, 1.5), put("b", 1, 2), get("a", 3, 4)],
    "slow read sees an old value": [put("a", 0, 1), get("a", 1.1, 3), put("b", 1.2, 1.3), get("b", 1.4, 1.5)],
    "equal times are concurrent": [put("a", 0, 1), get(None, 1, 2)],
    "versions jump, replies cross": [putv("a", 900, 0, 1), putv("b", 20, 0.5, 2), getv("a", 900, 3, 4)],
    "IFVERSION on a version no reply gave": [put("a", 0, 1), putv("b", 9, 2, 3, cond=8)],
    "expiry takes no version": [putv("a", 5, 0, 1, px=2000), get("a", 1.1, 1.2), get(None, 4, 5), putv("b", 6, 6, 7)],
    "a write cancels an expiry": [putv("a", 5, 0, 1, px=3000, race=True), put("b", 2, 2.5), get("b", 5, 6)],
    "an unknown write expires": [A, putv("b", None, 2, 3, U, px=10, race=True), get(None, 4, 5)],
    "an unknown increment lands late": [op("incr", 0, 1, U), op("incr", 2, 3, count=1), op("get", 4, 5, count=2)],
    "missing key": [A, op("delv", 2, 3, ver=6), op("delv", 4, 5, cond=5, ver=0), op("delv", 4, 5, C, cond=5, ver=0), getv(None, 0, 6, 7)],
    "repeat after an overwrite": [putv("a", 5, 0, 1, once=ONCE), putv("b", 6, 2, 3), putv("a", 5, 4, 5, once=ONCE), get("b", 6, 7)],
    "repeat reveals the first run": [putv("a", None, 0, 1, U, once=ONCE), putv("b", 6, 2, 3), putv("a", 5, 4, 5, once=ONCE), get("b", 6, 7)],
    "repeat is the first run": [putv("a", None, 0, 1, U, once=ONCE), putv("b", 6, 2, 3), putv("a", 7, 4, 5, once=ONCE), get("a", 6, 7)],
    "refused repeat of an unknown": [putv("a", None, 0, 1, U, once=ONCE), putv("a", None, 2, 3, F, once=ONCE), get("a", 4, 5)],
    "ONCE INCR is repeated": [op("incr", 0, 1, U, once=ONCE), op("incr", 2, 3, count=2), op("incr", 4, 5, count=1, once=ONCE)],
    "an uncertain command has no place in the order": [put("a", 0, 1, U, pipe="p", i=0), put("b", 0, 1.1, pipe="p", i=1), get("a", 2, 3)],
    "another's write comes in mid-pipeline": [put("a", 0, 1, pipe="p", i=0), get("b", 0, 1.1, pipe="p", i=1), put("b", 0, 1)],
    "a power cut loses its last second": [A, put("b", 9.2, 9.3), get("b", 9.4, 9.5), CUT, get("a", 21, 22, role="final")],
    "a reply from before a power cut is read after it": [put("b", 9.8, 9.9), get("b", 9.95, 16, untimed=True), CUT, get(None, 21, 22, role="final")],
    "the proxy waits out its timeout beyond two losses": [put("a", 0, 3, U, srv="p1", err="UNCERTAIN"), fault(0, 9, style="beyond")],
    "repeat after 60 s": [putv("a", 5, 0, 1, once=ONCE), putv("a", 6, 70, 71, once=ONCE), getv("a", 6, 72, 73)],
    "replay after 60 s": [putv("a", 5, 0, 1, once=ONCE), putv("b", 6, 2, 3), putv("a", 5, 63, 64, once=ONCE), get("b", 65, 66)],
    "silence from a paused server": [put("a", 0, 2.3, U), fault(1, 9, down={"s1": {"t0": 1, "t1": 9}})],
    "silence behind a one-way cut": [put("a", 2, 4.3, U), fault(1, 3, cut=[["s1", "c"]])],
    "acknowledged as the cut began": [put("a", 0.5, 2), fault(0, 9, alone=["s1"], t_sure=1, t_undo=8)],
    "CLUSTERDOWN after all copies died": [meta(copies_lost_at=2), A, op("get", 3, 4, F, err="CLUSTERDOWN")],
}


def brute_force(ops):
    """Shares nothing with the search: every subset of the unknown writes, every order, every concrete version."""
    def run(order, value, ver):
        if not order:
            return True
        o, current = order[0], ver if value else 0
        f, cond, go = o["f"], o.get("cond"), lambda v, n: run(order[1:], v, n)
        if f.startswith("get"):
            return o["got"] == value and o.get("ver", current) == current and go(value, ver)
        holds = cond is None or (value is None if cond == "nx" else current == cond)
        if o["out"] == C:
            return not holds and o["ver"] == current and go(value, ver)
        if f.startswith("del") and value is None:
            return not o.get("ver") and not o.get("n") and go(value, ver)
        if not holds:
            return o["out"] == U and go(value, ver)
        return o.get("n") != 0 and any(go(o.get("v"), n) for n in range(ver + 1, top) if o.get("ver", n) == n)
    top = max([o.get("ver", 0) for o in ops] + [o["cond"] for o in ops if isinstance(o.get("cond"), int)]) + len(ops) + 1
    sure = [o for o in ops if o["out"] in ("ok", C)]
    unsure = [o for o in ops if o["out"] == U and not o["f"].startswith("get")]
    def orders(left):
        if not left:
            yield []
        for o in left:
            if not any(p["out"] != U and (p["t1"] < o["t0"] or o["out"] != U and p.get("i", 9) < o.get("i", 0)) for p in left):
                yield from ([o] + rest for rest in orders([p for p in left if p is not o]))
    return any(run(order, None, 0) for n in range(len(unsure) + 1)
               for some in itertools.combinations(unsure, n) for order in orders(sure + list(some)))


def simulate(rng, n, width, unknown):
    """A legal history: operation i takes effect at time i, unless refused, or unknown and lost."""
    ops, value, ver = [], None, 0
    for i in range(n):
        f = rng.choice(("get", "getv", "getv", "set", "setv", "setv", "del", "delv"))
        o, fate = op(f, i - rng.randint(0, width), i + rng.randint(0, width)), rng.random()
        if f.startswith("set"):
            o["v"] = f"v{i}"
        if f in ("setv", "delv") and rng.random() < 0.6:
            o["cond"] = "nx" if f == "setv" and rng.random() < 0.3 else max(1, ver - rng.choice((0, 0, 1)))
        cond, current, reply = o.get("cond"), ver if value else 0, {}
        if fate < unknown / 2:
            pass
        elif f.startswith("get"):
            reply = {"got": value} | ({"ver": current} if f == "getv" else {})
        elif cond and current != (0 if cond == "nx" else cond):
            reply = {"out": C, "ver": current}
        else:
            hit = f.startswith("set") or value is not None
            value, ver = o.get("v"), ver + hit * rng.choice((1, 1, 2))
            reply = {"set": {}, "del": {"n": int(hit)}}.get(f, {"ver": ver * hit})
        if fate < unknown:
            early = rng.choice((0, 0, 3 * width))  # it may take effect long after the client gave up
            reply = {"out": F if fate < unknown / 8 else U, "t0": o["t0"] - early, "t1": o["t1"] - early}
        ops.append(o | reply)
    return ops


def damage(rng, ops):
    o, shift = rng.choice(ops), rng.randint(-4, 4)
    field = rng.choice([k for k in ("got", "ver", "n", "cond") if k in o] * 2 + ["time", "drop"])
    if field == "got":
        o["got"] = rng.choice([None] + [p["v"] for p in ops if "v" in p])
        o.update({"ver": 0 if o["got"] is None else o["ver"] or 1} if "ver" in o else {})
    elif field == "n":
        o["n"] ^= 1
    elif field in ("ver", "cond") and o[field] not in (0, "nx"):
        o[field] = max(1, o[field] + rng.choice((-2, -1, 1, 2)))
    elif field == "drop":
        o["out"] = F
    else:
        o["t0"], o["t1"] = o["t0"] + shift, o["t1"] + shift


class Tests(unittest.TestCase):
    def test_bad_histories(self):
        for name, (expected, history) in BAD.items():
            with self.subTest(name):
                self.assertEqual(kinds(history), expected)

    def test_legal_histories(self):
        for name, history in GOOD.items():
            with self.subTest(name):
                self.assertEqual(kinds(history), set())

    def test_every_key_needs_a_final_read(self):
        refused = op("get", 2, 3, F, role="final", err="CLUSTERDOWN")
        self.assertIn("unread", check.check([meta(), A, refused])["violations"])
        self.assertFalse(check.check([meta(copies_lost_at=1), A, refused])["violations"])
        self.assertFalse(check.check([meta(), A, get("a", 2, 3, role="final")])["violations"])
        self.assertIn("too-few", check.check([])["violations"])

    def test_the_survivor_of_a_loss_may_be_read_last(self):
        """Two writes that were tried in the outage are applied after it, and read back before a slow read returns the survivor."""
        def judged(slow_read_began):
            loss = {"t_sure": 10, "t_accept": 15, "lost_slots": [[0, 9]], "t_round": 0, "t_stopped": 10, "t_accepted": 15,
                    "hit": ["s1"], "intact": [], "empty": [], "salvage": {}}
            ops = [put("kept", 8, 8.5), put("x", 11, 12, U), put("y", 12, 13, U), put("new", 17, 17.1),
                   get("x", 18, 18.1), get("y", 18.5, 18.6), get("kept", slow_read_began, 19)]
            return losses.check_slot([ops], [loss])
        self.assertEqual(judged(16), [])
        self.assertTrue(judged(18.9))

    def test_outage_per_range_and_fault(self):
        history = [meta(t0=0, t1=20, probes={"p": "0-9", "q": "10-19"}, max_outage=3), fault(2, 5), fault(12, 15)]
        for t in range(21):
            history += [get(None, t, t, k=k, role="probe") for k in "pq"]
            history += [op("del", t, t, n=0, k=k, role="probe") for k in "pq" if (k, t) not in
                        [("p", 3), ("p", 4), ("p", 5), ("q", 13)]]
        report = check.check(history)
        self.assertEqual([f["outage"] for f in report["faults"]], [{"0-9": 4, "10-19": 1}, {"0-9": 1, "10-19": 2}])
        self.assertIn("outage", report["violations"])

    def test_search_against_brute_force(self):
        rng, verdicts = random.Random(1), []
        for _ in range(50_000):
            ops = simulate(rng, rng.randint(2, 7), rng.randint(0, 3), rng.choice((0, 0.2, 0.5)))
            for _ in range(rng.randint(0, 3)):
                damage(rng, ops)
            verdicts.append(legal := brute_force(ops))
            self.assertEqual(check.search(ops) is None, legal, ops)
            self.assertEqual(not check.check_key(ops), legal, ops)  # so no named rule fires on a legal history
        print(f"brute force agreed on {sum(verdicts)} legal and {verdicts.count(False)} illegal histories")
        self.assertGreater(min(verdicts.count(False), sum(verdicts)), 3000)

    def test_order_against_brute_force(self):
        rng, verdicts = random.Random(4), []
        for _ in range(30_000):
            ops = simulate(rng, rng.randint(2, 7), rng.randint(0, 3), rng.choice((0, 0.2)))
            pipe = sorted(rng.sample(ops, rng.randint(2, len(ops))), key=lambda o: o["t1"])
            for i, (o, t0) in enumerate(zip(pipe, sorted(o["t0"] for o in pipe))):
                o |= {"pipe": "p", "i": i, "t0": min(t0, o["t1"])}
            verdicts.append((legal := brute_force(ops), check.search(ops) is None))
            self.assertEqual(not check.check_key(ops), legal, ops)
        print(f"in pipelines, brute force agreed; {verdicts.count((False, True))} were illegal only by their order")
        self.assertGreater(verdicts.count((False, True)), 1000)

    def test_outages_of_blips_and_beyond(self):
        def longest(silent, *faults):
            history = [meta(t0=0, t1=20, probes={"p": "0-9"}, max_outage=2), *faults]
            history += [op(f, t / 2, t / 2, k="p", role="probe", got=None, n=0) for t in range(41) for f in ("get", "del") if not silent[0] < t / 2 < silent[1]]
            return check.check(history)["longest_outage"]
        self.assertEqual(longest((2, 5), fault(2, 6, style="blip"), fault(3.5, 4, style="blip")), 1.5)
        self.assertEqual(longest((2, 6), fault(2, 6, style="blip"), fault(3.5, 4, style="blip")), 2.5)
        self.assertEqual(longest((2, 9), fault(2, 6, style="beyond")), 3)
        self.assertEqual(longest((2, 5)), 3)

    def test_every_rule_belongs_to_a_row(self):
        source = "".join((round.HERE / name).read_text() for name in ("check.py", "run.py", "episodes.py", "spot.py", "spot2.py", "client.py", "absences.py", "copies.py"))
        raised = set(re.findall(r'(?:bad|[Pp]roblem|expect|settle)\("([\w-]+)"|yield "([\w-]+)"', source))
        listed = set().union(*(rules for *_, rules in round.rows()))
        self.assertEqual({a or b for a, b in raised} - listed - round.UNPROVEN, set())
        self.assertEqual({rule for rule in listed - {"wrong"} if f'"{rule}"' not in source}, set())
        self.assertEqual(set().union(*(where for _, _, where, _ in round.rows())), set(round.ALL))

    def test_legal_histories_too_big_for_brute_force(self):
        rng = random.Random(3)
        for _ in range(2000):
            ops = simulate(rng, 40, rng.randint(1, 4), rng.choice((0.1, 0.3)))
            self.assertEqual(check.check_key(ops), [], ops)

    def test_long_history_with_many_unknowns(self):
        rng, began = random.Random(2), time.monotonic()
        ops = simulate(rng, 6000, 5, 0.03)
        self.assertEqual(check.check_key(ops), [])
        ops += [put("x", 30_000, 30_001), put("y", 30_000, 30_001), get("x", 30_002, 30_003), get("y", 30_004, 30_005)]
        self.assertEqual(check.search(ops)[0], LIN)
        print(f"6,000 operations on one key, twice: {time.monotonic() - began:.1f} s")


if __name__ == "__main__":
    unittest.main()
