#!/usr/bin/env python3
"""Judge a history: check.py HISTORY.jsonl[.gz]. Exit 0 only if every promise held.

One JSON object a line; times are seconds on one monotonic clock. A line without "e" is one request:
  c, role, srv   client host, its role (load, mixed, stale, probe, final, ...), the server or proxy (p1, p2) asked
  f, k, v        get getv set setv del delv; the key; the unique value written
  cond, once     "nx" or the IFVERSION number; "client seq" (repeat: "last" or "old" seq of that client)
  wrap, since    ONCE stood before the command; the SINCE that was sent
  pipe, i        the pipeline that it was part of, and its place there
  stored         a deletion of a key that was surely there
  t0, t1, out    out: ok | conflict | fail (definitely not applied) | unknown
  got, ver, n    the value read; the version in the reply (0 for none); DEL's count
  px, race       SETV's lifetime; without race, nobody writes the key again while it runs
  count          a counter's value, after f = incr or get
  err, ro        first word of the error (TIMEOUT, BROKEN, CONNECT, BAD are the client's); READONLY read
Other lines have "e": meta, fault, move, scan, stall, synced (WAITAOF counted a disk for the write of v), or problem for what the runner itself saw. A fault's "style" is
  beyond         more is down than the promises cover, until its t1: CLUSTERDOWN is allowed, and outages are not judged
  strain         a server limps, is overloaded or is waited for: outages are not judged, since probes give up after 0.25 s
  blip           one of a series: an outage counts from the latest one's start
With "waiting", a list of slot ranges, it is a strain for those slots until its t_back.
"""
import bisect, collections, gzip, itertools, json, multiprocessing, os, sys
import losses

INF = float("inf")
ANY, UNREAD = "<any>", "<never read>"
READS, PUTS, DELS = ("get", "getv"), ("set", "setv"), ("del", "delv")
ANSWERED = ("ok", "conflict")
ANSWER_S, SLACK_S, ONCE_S = 2.0, 0.1, 60  # the slack is for the client's own scheduling
RACE_SLACK_S, UNREAD_PX = 0.01, "<never read, and expiring>"  # servers and clients share one clock
PROXY_S, POWER_CUT_S = 3.0, 1.0  # p1's --timeout-ms; how much a power cut of every server may lose
SEARCH_STEPS = 400_000  # for one completion; past it the key is "undecided", which fails the run


def show(o):
    return " ".join(f"{k}={v:.4f}" if isinstance(v, float) else f"{k}={str(v)[:40]}" for k, v in o.items())


def slots_in(ranges):
    return {n for first, last in ranges for n in range(first, last + 1)}


def answer(o):
    return o["out"], o.get("ver"), o.get("n"), o.get("count")


def merge_repeats(ops, bad):
    """Fold the attempts of each ONCE request into one operation, over by the time of its first answer."""
    merged, groups = [], collections.defaultdict(list)
    for o in ops:
        (groups[o["once"]] if "once" in o else merged).append(o)
    for tries in groups.values():
        live = [o for o in tries if o["out"] != "fail"]
        start = min((o["t0"] for o in live), default=INF)
        late = [o for o in live if o["t1"] > start + ONCE_S and o["t0"] > start]  # may be a new request, or a replay
        live = [o for o in live if o["t1"] <= start + ONCE_S or o["t0"] == start]
        first = min((o for o in live if o["out"] in ANSWERED), key=lambda o: o["t1"], default=None)
        merged.append(dict(first or live[0], t0=start) if live else tries[0])
        merged += [o if first else dict(o, t0=start) for o in late
                   if not first or answer(o) != answer(first)]
        for o in tries if first else ():
            differs = o["out"] in ANSWERED and answer(o) != answer(first)
            if o["t1"] <= start + ONCE_S and (differs or "OOM" in o.get("text", "") and o["t0"] > first["t1"] or o.get("err") == "ERR" and "repeat" in o):
                bad("once", first, o)
    return merged


# The model of one key. A state is (value or None, n, exact): its version is n, or some unseen number >= n.
# For a missing key, n is the floor that the next version must exceed.

def pin(state, ver):
    """The state, given that the current version was seen to be ver (0: no such key)."""
    value, n, exact = state
    if value is None:
        return state if ver == 0 else None
    return (value, ver, True) if (ver == n if exact else ver >= n) else None


def step(state, action):
    kind, value, cond, ver = action
    if kind == "see":
        if value != ANY and value != state[0]:
            return None
        return state if ver is None else pin(state, ver)
    if kind == "lapse":  # an expiry that a later write may have cancelled
        return (None, state[1], False) if state[0] == value else state
    if cond is not None:
        state = pin(state, 0 if cond == "nx" else cond)
    if kind == "impossible" or state is None or kind != "put" and state[0] is None:
        return None
    if ver is None:
        return value, state[1] + (kind != "expire"), False
    return (value, ver, kind == "put") if ver > state[1] else None


def action_of(o, seen):
    f, cond, ver = o["f"], o.get("cond"), o.get("ver")
    if f in READS:
        return "see", o["got"], None, ver
    lapsing = lambda v: v if v in seen or o["out"] == "ok" else UNREAD_PX
    if "of" in o:
        return "lapse", lapsing(o["of"]), None, None
    if "expiry" in o:
        return "expire", None, None, None
    if o["out"] == "conflict":
        held = cond is None or ver == (0 if cond == "nx" else cond)
        return "impossible" if held else "see", ANY, None, ver
    if f in PUTS:
        return "put", lapsing(o["v"]) if "race" in o else o["v"] if o["v"] in seen else UNREAD, cond, ver
    return ("see", None, None, None) if ver == 0 or o.get("n") == 0 else ("del", None, cond, ver)


def keep(table, done, state, used):
    """Add a configuration, unless one already there can do all that it can. True if added."""
    def covers(a, b):  # a has used no more unknown writes than b, and knows no more about the version
        return not a[1] & ~b[1] and (a[0] == b[0] if a[0][2] else a[0][1] <= b[0][1])
    new, rivals = (state, used), table.setdefault((done, state[0]), [])
    if any(covers(r, new) for r in rivals):
        return False
    rivals[:] = [r for r in rivals if not covers(new, r)] + [new]
    return True


def predecessors(ops):
    """{index of an answered operation: index of the answered one before it in its pipeline}."""
    before, last = {}, {}
    for i, o in sorted(((i, o) for i, o in enumerate(ops) if "pipe" in o and o["out"] in ANSWERED), key=lambda e: e[1]["i"]):
        if o["pipe"] in last:
            before[i] = last[o["pipe"]]
        last[o["pipe"]] = i
    return before


def search(ops, before={}):
    """Exact linearizability search (Lowe's just-in-time form). None, or (kind, the operation no order explains).

    Walks through time with every configuration still possible: (open operations already ordered, state, unknown
    writes used). An unknown write may take effect at any time after its start, or never. Operation i may be ordered
    only after before[i], which must not have begun later than it.
    """
    seen, writers = {}, collections.Counter(o.get("v") for o in ops)
    for o in ops:
        if o["f"] in READS and o["out"] == "ok":
            seen[o["got"]] = min(seen.get(o["got"], INF), o["t1"])
    events = []
    for i, o in enumerate(ops):
        if o["out"] in ANSWERED:
            events += [(o["t0"], "call", i), (o["t1"], "return", i)]
        elif o["out"] == "unknown" and o["f"] in PUTS and o["v"] in seen and writers[o["v"]] == 1:
            events += [(o["t0"], "call", i), (max(o["t0"], seen[o["v"]]), "return", i)]  # read, so it happened
        elif o["out"] == "unknown" and o["f"] not in READS:
            events.append((o["t0"], "maybe", i))
    frontier, pending, maybes, bit = [(frozenset(), (None, 0, False), 0)], {}, collections.Counter(), 1
    due = lambda j, done: j not in before or before[j] in done or before[j] not in pending
    for _, event, i in sorted(events):
        if event == "call":
            pending[i] = action_of(ops[i], seen)
            continue
        if event == "maybe":  # those with equal actions are interchangeable once started: use them in order
            maybes[action_of(ops[i], seen)] |= bit
            bit <<= 1
            continue
        floor = min(state[1] for _, state, _ in frontier)
        for action in [a for a in maybes if isinstance(a[2], int) and a[2] < floor]:
            dead = maybes.pop(action)  # its IFVERSION can never hold again, so forget who used it
            frontier = [(done, state, used & ~dead) for done, state, used in frontier]
        work, visited, after, steps = collections.deque(frontier), {}, {}, 0
        while work:
            if (steps := steps + 1) > SEARCH_STEPS:
                return "undecided", ops[i]
            done, state, used = work.popleft()
            # A read that fits now, and tells nothing new, loses nothing by being ordered now.
            while fit := [j for j, a in pending.items() if a[0] == "see" and j not in done and due(j, done) and step(state, a) == state]:
                done = done.union(fit)
            if i in done:
                keep(after, done - {i}, state, used)
            elif keep(visited, done, state, used):
                for j, action in pending.items():
                    idle = action[0] == "lapse" and j != i and state[0] != action[1]  # it may yet have work to do
                    if j not in done and not idle and due(j, done) and (new := step(state, action)):
                        work.append((done | {j}, new, used))
                spend = {}
                for action, bits in maybes.items():
                    if (new := step(state, action)) and (free := bits & ~used) and (new not in spend or action[2]):
                        spend[new] = free & -free  # of two with one effect, save the unconditional: it fits anywhere
                work.extend((done, new, used | b) for new, b in spend.items())
        del pending[i]
        frontier = [(done, state, used) for (done, _), rivals in after.items() for state, used in rivals]
        if not frontier:
            return "linearizability", ops[i]


def best_before(ops, score):
    """A function of t: the operation with the highest score among those completed before t, or None."""
    ops = sorted(ops, key=lambda o: o["t1"])
    ends, best = [o["t1"] for o in ops], [None, *itertools.accumulate(ops, lambda a, b: max(a, b, key=score))]
    return lambda t: best[bisect.bisect_left(ends, t)]


def changed(o):
    return o["f"] not in READS and o["out"] == "ok" and o.get("ver") != 0 and o.get("n") != 0 and "of" not in o


def check_counter(ops, bad):
    """Increments get different values, in real-time order, and any value not handed out is due to an unknown one."""
    seen = [o for o in ops if o["out"] == "ok"]
    highest, given = best_before(seen, lambda o: o["count"]), {}
    for o in seen:
        if o["count"] < (h := highest(o["t0"]) or {"count": 0})["count"] + (o["f"] == "incr"):
            bad("counter", h, o)
        elif o["f"] == "incr" and given.setdefault(o["count"], o) is not o:
            bad("counter", given[o["count"]], o)
    for i, j in predecessors(ops).items():
        if ops[i]["count"] < ops[j]["count"] + (ops[i]["f"] == "incr"):
            bad("order", ops[j], ops[i])
    values, unknown = sorted(given), sorted(o["t0"] for o in ops if o["f"] == "incr" and o["out"] == "unknown")
    for o in seen:
        early = given.get(o["count"], o)["t0"] > o["t1"]
        if early or o["count"] - bisect.bisect_right(values, o["count"]) > bisect.bisect_right(unknown, o["t1"]):
            bad("counter", o)


def check_key(ops):
    """The named rules say which promise broke, and count every instance; the search catches all else."""
    found = []
    def bad(kind, *witnesses):
        found.append((kind, "  |  ".join(map(show, witnesses))))
    ops = merge_repeats(ops, bad)
    if any("count" in o or o["f"] == "incr" for o in ops):
        return check_counter(ops, bad) or found
    racing = [o for o in ops if "race" in o and o["out"] in ("ok", "unknown")]
    lapses = {o["v"]: {"f": "del", "k": o["k"], "out": o["out"], "of": o["v"], "t0": o["t0"] + o["px"] / 1000 - RACE_SLACK_S,
                       "t1": o["t1"] + o["px"] / 1000 + RACE_SLACK_S} for o in racing}
    for o in ops:
        if (lapse := lapses.get(o.get("got"))) and lapse["out"] == "ok" and o["t0"] > lapse["t1"]:
            bad("expired-visible", lapse, o)
    ops += [{"f": "del", "k": o["k"], "out": "ok", "expiry": True, "t0": o["t0"] + o["px"] / 1000 - SLACK_S,
             "t1": o["t1"] + o["px"] / 1000 + SLACK_S} for o in ops if "px" in o and o["out"] == "ok" and "race" not in o]
    ops += lapses.values()
    end = lambda o: INF if o["out"] == "unknown" else o["t1"]
    reads = [o for o in ops if o["f"] in READS and o["out"] == "ok"]
    writers = collections.defaultdict(list)  # by the value that they leave
    for o in ops:
        if o["f"] in PUTS or o["f"] in DELS and (changed(o) or o["out"] == "unknown" or "of" in o):
            writers[o.get("v")].append(o)
    newest = best_before(filter(changed, ops), lambda o: o["t0"])
    deletes = sorted(writers[None], key=lambda o: o["t0"])
    starts, deleted_until = [o["t0"] for o in deletes], [-INF, *itertools.accumulate(map(end, deletes), max)]
    for r in reads:
        sources = [] if r["got"] is None else [w for w in writers[r["got"]] if w["out"] in ("ok", "unknown")]
        if r["got"] is not None and not sources:
            bad("refused-visible" if writers[r["got"]] else "phantom", *writers[r["got"]], r)
            continue
        written_by = max(map(end, sources)) if sources else deleted_until[bisect.bisect_right(starts, r["t1"])]
        if (w := newest(r["t0"])) and w["t0"] > written_by:
            bad("lost-write" if r.get("role") == "final" else "stale-read", w, r)

    versioned = [o for o in ops if o["out"] in ANSWERED and o.get("ver")]
    highest, by_version, by_value = best_before(versioned, lambda o: o["ver"]), {}, {}
    value = lambda o: o.get("got", o.get("v"))
    for o in versioned:
        h = highest(o["t0"]) or {"ver": 0}
        if not 1 <= o["ver"] <= 2**53 or o["ver"] < h["ver"] + changed(o):
            bad("version", h, o)
        elif o["out"] == "ok" and value(other := by_version.setdefault(o["ver"], o)) != value(o):
            bad("version", other, o)
        elif o["out"] == "ok" and value(o) is not None and len(writers[value(o)]) == 1:
            if (other := by_value.setdefault(value(o), o))["ver"] != o["ver"]:
                bad("applied-twice", other, o)
    winners, values_read = {}, {r["got"] for r in reads} - {None}
    for o in ops:
        applied = changed(o) or o["out"] == "unknown" and o.get("v") in values_read and len(writers[o["v"]]) == 1
        if applied and isinstance(o.get("cond"), int) and winners.setdefault(o["cond"], o) is not o:
            bad("conditional", winners[o["cond"]], o)
    if verdict := search(ops, before := predecessors(ops)):
        bad(*(verdict if not before or verdict[0] == "undecided" else search(ops) or ("order", verdict[1])))
    return found


def check_through_cuts(ops, cuts):
    """check_key, where each power cut of all servers (t_cut; t_asked, when recovery was asked for) may lose its last second,
    but for the writes that WAITAOF has vouched for.

    The history is judged whole up to each cut. Past it, that second's writes count as unknown and its reads are left out.
    """
    found = []
    for cut in cuts:
        early = [o for o in ops if o["t0"] < cut["t_asked"]]
        found += check_key([o if o["t1"] < cut["t_asked"] else forget(o) for o in early]) if early else []
        top = max((o for o in early if o.get("ver") and o["t1"] < cut["t_asked"]), key=lambda o: o["ver"], default={"ver": 0})
        tried = {o["once"] for o in early if "once" in o}
        found += [("version", f"{show(top)}  |  {show(o)}") for o in ops if o["t0"] > cut["t_asked"] and changed(o)
                  and o.get("once") not in tried and o.get("ver", INF) <= top["ver"]]
        ops = blur(ops, cut["t_cut"] - POWER_CUT_S, cut["t_sure"], cut["t_asked"])
    return list(dict.fromkeys(found + check_key(ops)))


def blur(ops, start, dead, end):
    """Of the writes made wholly in that time only the last to survive can matter: so one unread put and one deletion stand for all."""
    inside = lambda o: start < o["t0"] and o["t1"] < end
    doubtful = lambda o: start < o["t1"] and (o["t1"] < end or o["t0"] < dead and "untimed" in o)  # its reply may have been read long after it came
    known, result, kinds = {o.get(field) for o in ops if not inside(o) for field in ("got", "once")} - {None}, [], set()
    for o in ops:
        if doubtful(o) and "synced" not in o:
            o = forget(o)
            if o["out"] == "unknown" and o.get("once") not in known:
                o = {k: v for k, v in o.items() if k not in ("cond", "once")} if "cond" in o else o
                if inside(o) and o["f"] in PUTS + DELS and o.get("v") not in known:
                    if (kind := o["f"] in PUTS) in kinds:
                        continue
                    kinds.add(kind)
        result.append(o)
    return result


def forget(o):
    if o["out"] not in ANSWERED:
        return o
    lost = o["f"] not in READS and (o["out"] == "ok" or "once" in o)
    return {k: v for k, v in o.items() if k not in ("ver", "n", "count", "got")} | {"out": "unknown" if lost else "fail"}


def excused(o, faults):
    spans = [(d["t0"], d["t1"]) for f in faults if (d := f.get("down", {}).get(o["srv"]))]
    spans += [(f["t0"], f.get("t_healed", f["t1"])) for f in faults
              if [o["c"], o["srv"]] in f.get("cut", ()) or [o["srv"], o["c"]] in f.get("cut", ())]
    return any(t0 <= o["t0"] + ANSWER_S and o["t0"] <= t1 for t0, t1 in spans)


def felt_in(first, last, f):
    """The fault as it is judged for those slots."""
    waits = any(a <= last and first <= b for a, b in f.get("waiting", ()))
    return f | {"style": "strain", "t1": f["t_back"]} if waits else f


def check_answers(ops, faults, meta):
    """Rules about single replies: in time, in the interface's words, and not from a server that is on its own."""
    lonely, cuts = [f for f in faults if f.get("alone")], [f for f in faults if "t_asked" in f]
    batches = collections.defaultdict(set)  # a proxy answers a pipeline or an MGET in order, across slots
    batch = lambda o: o["srv"] in ("p1", "p2") and ("pipe" in o or "mget" in o) and (o["c"], o.get("pipe", o["t0"]))
    for o in filter(batch, ops):
        batches[batch(o)].add(o["slot"])
    felt = lambda o: [felt_in(slot, slot, f) for slot in batches.get(batch(o), [o["slot"]]) for f in faults]
    during = lambda o, *styles: [f for f in felt(o) if f.get("style") in styles and f["t0"] <= o["t1"] and o["t0"] <= f["t1"]]
    lost = lambda o: o["t1"] >= meta.get("copies_lost_at", INF) and any(a <= o["slot"] <= b for a, b in meta.get("lost", [(0, 16383)]))
    for o in ops:
        took, err, proxied = o["t1"] - o["t0"], o.get("err"), o["srv"] in ("p1", "p2")
        if took > ANSWER_S + SLACK_S and "untimed" not in o and o.get("role") != "backup" and not excused(o, faults):
            if not proxied:
                limps = [f for f in during(o, "strain") if o["srv"] == f.get("limper")]
                yield "slow" if not limps else "slow-link" if limps[0].get("shared") else "slow-limping", show(o)
            elif o["srv"] == "p2" or took > PROXY_S + SLACK_S:
                yield "proxy-timeout", show(o)
            elif not during(o, "beyond", "strain"):
                yield "proxy-slow", show(o)
        if proxied and err in ("MOVED", "BROKEN", "CONNECT") and not (err == "CONNECT" and took > ANSWER_S and any(
                (d := f.get("down", {}).get(o["srv"])) and d["t0"] < o["t1"] and o["t0"] < d["t1"] for f in faults)):  # a paused proxy greets nobody, but refuses nobody
            yield "proxy-leak", show(o)
        if o["srv"] == "p1" and err in ("TRYAGAIN", "UNCERTAIN") and not during(o, "beyond", "strain"):
            if not (meta.get("filled") and during(o, None, "blip") and err == "UNCERTAIN" and "OOM" in o.get("text", "")):  # how it reports a retry that met OOM
                yield "proxy-gave-up", show(o)
        if err == "BAD":
            yield "protocol", show(o)
        if err == "CLUSTERDOWN" and meta.get("gimbal") and not lost(o) and not (during(o, "beyond") and "lost" not in meta):
            yield "clusterdown", show(o)
        if (err == "OOM" or "OOM" in o.get("text", "")) and (o["f"] in READS or "stored" in o):
            yield "oom-stored", show(o)
        elif err == "OOM" and not meta.get("filled"):
            yield "oom", show(o)
        if not faults and meta.get("only_moved") and err not in (None, "MOVED", "WATCHED") and o.get("role") != "load":
            if err != "TIMEOUT" or took > ANSWER_S:  # some clients give up early on purpose
                yield "move-error", show(o)
        if cuts and o["out"] in ANSWERED and any(f["t_sure"] < o["t0"] and o["t1"] < f["t_asked"] for f in cuts):
            yield "served-unasked", show(o)
        if lonely and changed(o) and "repeat" not in o:
            if any(o["srv"] in f["alone"] and f["t_sure"] < o["t0"] and o["t1"] < f["t_undo"] for f in lonely):
                yield "acked-alone", show(o)


def check_enough(ops, by_key, moves, scans, meta):
    """A history that shows too little proves nothing."""
    good = [o for o in ops if o["out"] in ANSWERED and o.get("role") in ("mixed", "stale")]
    counts = collections.Counter(o["f"] for o in good)
    for o in ops:
        counts["OOM"] += o.get("err") == "OOM"
        counts["flood refused"] += o.get("role") == "flood" and o.get("err") == "TRYAGAIN"
        if o["out"] == "ok":
            counts.update(w for w in ("race", "multi", "to", "wrap", "since", "pipe", "mget", "stored", "synced") if o.get(w))
            counts["proxied incr"] += o["f"] == "incr" and o["srv"] == "p1"
    for o in good:
        counts["conflict"] += o["out"] == "conflict"
        counts["repeat"] += "repeat" in o
        counts["readonly"] += "ro" in o
        counts["nx"] += o.get("cond") == "nx" and changed(o)
        counts["ifversion"] += isinstance(o.get("cond"), int) and changed(o)
    if len(good) < meta.get("min_ok", 1000):
        yield "too-few", f"{len(good)} successful operations"
    for what in meta.get("need", ()):
        if counts[what] < 10:
            yield "too-few", f"{counts[what]} successful '{what}'"
    if meta.get("scans") and len(scans) < 3:
        yield "too-few", f"{len(scans)} scans"
    for m in moves:
        served = sum(m["t0"] <= o["t1"] <= m["t1"] and m["slots"][0] <= o["slot"] <= m["slots"][1] for o in good)
        if not m["faulted"] and not m.get("cancelled") and served < 50:
            yield "too-few", f"{served} requests served by the moving tablet: {show(m)}"
    allowed = ("ok", "fail") if "copies_lost_at" in meta else ("ok",)
    for key, some in by_key.items():
        if not any(o.get("role") == "final" and o["out"] in allowed and o.get("err") != "CONNECT" for o in some):
            yield "unread", f"no final read of {key[:40]}"


def outages(ops, faults, meta, probes="probes", kinds=(False, True)):
    """For each fault, {slot range: longest time without a successful read, or write, by that range's probe}.

    Only in a cluster that was filled on purpose (meta's "full") is -OOM service.
    """
    times = collections.defaultdict(list)
    for o in ops:
        if o.get("role") in ("probe", "reader") and (o["out"] == "ok" or meta.get("full") and o.get("err") == "OOM"):
            times[o["k"], o["f"] in READS].append(o["t1"])
    result = [{} for _ in faults]
    for (key, slots), read in itertools.product(meta.get(probes, {}).items(), kinds):
        ts = sorted([meta["t0"], *times[key, read], meta["t1"]])
        for f, gaps in zip(faults, result):
            f = felt_in(*map(int, slots.split("-")), f)
            if f.get("style") == "blip" or f.get("ends_at_next"):
                until = min((g["t0"] for g in faults if g["t0"] > f["t0"]), default=INF)
                longest = max((min(b, until) - max(a, f["t0"]) for a, b in zip(ts, ts[1:]) if b > f["t0"] and a < until), default=0)
            elif f.get("style") in ("beyond", "strain"):  # only what follows it is judged
                until = min((g["t0"] for g in faults if g["t0"] > f["t0"]), default=INF)
                longest = max((min(b, until) - max(a, f["t1"]) for a, b in zip(ts, ts[1:]) if b > f["t1"] and a < until), default=0)
            else:
                until = min((g["t0"] for g in faults if g["t0"] > f["t1"]), default=INF)
                longest = max((b - max(a, f["t0"]) for a, b in zip(ts, ts[1:]) if b > f["t0"] and a < until and
                               (b < until or a < f["t1"])), default=0)
            gaps[slots] = round(max(longest, gaps.get(slots, 0)), 3)
    return result


def p99_ratio(ops, moves):
    """p99 of requests to a moving tablet, over that of requests when nothing moves. Python clients blur it."""
    during, steady = [], []
    for o in ops:
        if o.get("role") == "mixed":
            move = next((m for m in moves if m["t0"] <= o["t1"] and o["t0"] <= m["t1"]), None)
            if not move or move["slots"][0] <= o["slot"] <= move["slots"][1]:
                (during if move else steady).append(o["t1"] - o["t0"])
    p99 = lambda times: sorted(times)[len(times) * 99 // 100]
    return round(p99(during) / p99(steady), 2) if during and steady else None


WORK, SHARES = [], 32  # the workers inherit the history, and are told only which share of its keys to judge


def check_share(share):
    if not WORK[2]:
        return [v for ops in WORK[0][share::SHARES] for v in check_through_cuts(ops, WORK[1])]
    slots = collections.defaultdict(list)
    for ops in WORK[0]:
        slots[ops[0]["slot"]].append(ops)
    return [v for slot, keys in slots.items() if slot % SHARES == share for v in losses.check_slot(keys, WORK[2])]


def check(history):
    ops, other, by_key = [], collections.defaultdict(list), collections.defaultdict(list)
    for line in history:
        (other[line["e"]] if "e" in line else ops).append(line)
    synced = {s["v"] for s in other["synced"]}
    for o in ops:
        by_key[o["k"]].append(o)
        o.get("v") in synced and o.update(synced=True)
    meta, faults = (other["meta"] or [{}])[0], other["fault"]
    found = [(p["kind"], p["why"]) for p in other["problem"]]
    found += [("scan", f"a scan missed {s['missing']}: {show(s)}") for s in other["scan"] if s["missing"]]
    WORK[:] = sorted(by_key.values(), key=len, reverse=True), [f for f in faults if "t_asked" in f], [f for f in faults if "t_accept" in f]
    found += [(n["kind"], f"{n['wrong']} (t0={n.get('t0', 0):.3f} t1={n['t1']:.3f})") for n in other["node"] if n["wrong"]]
    found += [("recover", f"accept-loss gave up {len(sound)} slots that had a live copy, from {min(sound)}") for f in WORK[2]
              if (sound := slots_in(f["lost_slots"]) - slots_in(f["may_lose"]))]
    nodes = collections.Counter(n["what"] for n in other["node"])
    found += [("too-few", f"{nodes[what]} whole '{what}' at the nodes") for what in meta.get("node_need", ()) if nodes[what] < 10]
    if len(ops) > 20_000:
        with multiprocessing.get_context("fork").Pool(min(8, len(os.sched_getaffinity(0)))) as pool:
            per_key = pool.map(check_share, range(SHARES), chunksize=1)
            pool.close()  # a waiting worker can miss the SIGTERM that would end it, since run.py handles that in Python
            pool.join()
    else:
        per_key = map(check_share, range(SHARES))
    found += itertools.chain(*per_key, check_answers(ops, faults, meta), check_enough(ops, by_key, other["move"], other["scan"], meta))
    real, faults = faults, faults or [{"what": "no fault", "t0": meta.get("t0", 0), "t1": INF}]
    gaps = outages(ops, faults, meta)
    writes, reads = outages(ops, faults, meta, "writers", [False]), outages(ops, faults, meta, "readers", [True])
    longest = max((g for per_range in gaps + reads + writes for g in per_range.values()), default=0)
    if longest > (meta.get("max_outage") or INF) and "copies_lost_at" not in meta:
        found += [("outage", f"{worst[1]} s at slots {worst[0]} after {f['what']} at t0={f['t0']:.3f}") for f, *some in zip(faults, gaps, reads, writes)
                  if (worst := max((g for per_range in some for g in per_range.items()), key=lambda g: g[1]))[1] > meta["max_outage"]]
    ratio = None if real else p99_ratio(ops, other["move"])
    if ratio and ratio > (meta.get("max_p99_ratio") or INF):
        found.append(("p99", f"{ratio} times its steady value"))
    return {"p99_ratio": ratio, "name": meta.get("name", "history"), "ops": len(ops), "keys": len(by_key), "moves": len(other["move"]),
            "outcomes": collections.Counter(o["out"] for o in ops), "longest_outage": longest,
            "errors": collections.Counter(o["err"] for o in ops if "err" in o),
            "faults": [{"what": f["what"], "in_move": f.get("in_move", False), "outage": g, "nodes": f.get("nodes"), "style": f.get("style"),
                        "writes": max(w.values(), default=0), "reads": max(r.values(), default=0)}
                       for f, g, w, r in zip(real, gaps, writes, reads)],
            "stall": round(max((s["t1"] - s["t0"] for s in other["stall"] if s["who"].startswith("CPU")), default=0), 3),
            "client_stall": round(max((s["t1"] - s["t0"] for s in other["stall"]), default=0), 3), "cpu_busy": meta.get("cpu_busy"),
            "proxied": sum(o["srv"] in ("p1", "p2") for o in ops), "piped": sum("pipe" in o for o in ops),
            "repeats": sum("repeat" in o for o in ops), "scans": len(other["scan"]), "tally": {**meta.get("tally", {}), **nodes},
            "slowest_answer": round(max((o["t1"] - o["t0"] for o in ops if o["t1"] - o["t0"] > 0.3 and o.get("err") not in
                                         ("TIMEOUT", "CONNECT", "BROKEN") and o["srv"][0] == "s" and "untimed" not in o
                                         and not excused(o, faults)), default=0), 3),
            "violations": collections.Counter(kind for kind, _ in found), "found": [v for _, some in itertools.groupby(
                sorted(found, key=lambda v: v[0]), lambda v: v[0]) for v in itertools.islice(some, 50)]}


def print_report(r):
    for kind in r["violations"]:
        for why in [why for k, why in r["found"] if k == kind][:2]:
            print(f"{kind}: {why}")
    for f in r["faults"]:
        worst = sorted(f["outage"].items(), key=lambda g: -g[1])[:3]
        print(f"after {'the end of ' * (f['style'] in ('beyond', 'strain'))}{f['what']}: longest outages", ", ".join(f"{s} {g:.2f} s" for s, g in worst))
    if r["p99_ratio"]:
        print(f"p99 during moves: {r['p99_ratio']} times steady (a rough figure)")
    kinds = " ".join(f"{k}={n}" for k, n in sorted(r["violations"].items()))
    print(f"{'FAIL' if kinds else 'PASS'} {r['name']}: {r['ops']} ops ({r['outcomes']['ok'] + r['outcomes']['conflict']}"
          f" answered, {r['outcomes']['unknown']} unknown), {r['moves']} moves, {len(r['faults'])} faults"
          f" ({sum(f['in_move'] for f in r['faults'])} in a move), longest outage {r['longest_outage']:.2f} s,"
          f" CPUs {r['cpu_busy']} busy, longest stall {r['stall']:.2f} s, violations: {kinds or 0}", flush=True)
    return 1 if kinds else 0


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with (gzip.open if sys.argv[1].endswith(".gz") else open)(sys.argv[1], "rt") as lines:
        sys.exit(print_report(check(map(json.loads, lines))))
