import bisect, collections, mmap, struct, time
from pathlib import Path
from inject import KINDS
now = lambda: time.clock_gettime_ns(time.CLOCK_BOOTTIME)
class Traces:
    def __init__(self, folder, names): self.folder, self.names, self.maps = Path(folder), names, {}
    def all(self):
        for p in self.folder.iterdir():
            if p not in self.maps:
                pid, what, i = p.name.split("."); who = self.names().get(int(pid), "")
                with open(p, "rb") as f: self.maps[p] = ("g" if what == "gen" else f"{who}.{i if what == 'shard' else 'b'}", mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ))
        return self.maps.items()
    def snap(self): return now(), {p: (struct.unpack_from("Q", m)[0], struct.unpack_from("510Q", m, 16)) for p, (_, m) in self.all()}
    def recs(self, a, b):
        out = []
        for p, (who, m) in self.all():
            if p not in a[1]: continue
            for i in range(a[1][p][0], b[1][p][0]):
                at, ns, k, arg = struct.unpack_from("qIHH", m, 4096 + 16 * (i & 0xfffff)); out.append((at, ns, KINDS.get(k, k), arg, who))
        return sorted(out, key=lambda r: r[0])
    def totals(self, a, b, who):
        c = collections.Counter()
        for p, (w, _) in self.all():
            if p in a[1] and who(w):
                for k in range(255): c[KINDS.get(k, k)] += b[1][p][1][2 * k] - a[1][p][1][2 * k]
        return c
def pct(v, q): v = sorted(v); return v[min(len(v) - 1, int(len(v) * q))] if v else 0
def explain(recs, limit, tablets, series="auction", log=None):
    starts = [t["slots"][0] for t in tablets]
    tab = lambda s: tablets[bisect.bisect_right(starts, s) - 1]
    by = collections.defaultdict(list)
    for r in recs: by[r[2]].append(r)
    spans = collections.defaultdict(list)
    for r in recs:
        if r[1] and r[4] != "g" and r[2] not in ("poll", "adv"): spans[r[4]].append(r)
    sat = {w: [r[0] for r in v] for w, v in spans.items()}
    turns = []
    for at, ns, _, _, w in by["poll"]:
        inner = collections.Counter()
        if w in sat:
            for r in spans[w][bisect.bisect_left(sat[w], at):bisect.bisect_left(sat[w], at + ns)]: inner[r[2]] += r[1]
        k, most = (inner.most_common(1) or [("", 0)])[0]
        turns.append((at, ns, k if most > ns / 3 else "turn", w))
    tat = [t[0] for t in turns]; lat = [r[0] for r in by["lag"]]; rat = [r[0] for r in by["redir"]]
    hands = [(s[0], min([e[0] for e in by["STARTED"] if e[3] == s[3] and e[0] > s[0]] or [s[0]]), s[3], s[4]) for s in by["SEALING"]]
    fills = [(h[1], min([e[0] for e in by["COMPLETE"] if e[3] == h[2] and e[0] > h[1] and e[4] == h[3]] or [0]), h[2]) for h in hands]
    edges = sorted({h[2] for h in hands} | set(starts))
    first = lambda s: edges[bisect.bisect_right(edges, s) - 1]
    why = collections.Counter()
    for at, ns, _, slot, _ in by[series]:
        if ns <= limit: continue
        end = at + ns
        near = [t for t in turns[bisect.bisect_left(tat, at - 20e6):bisect.bisect_left(tat, end)] if t[0] + t[1] > at - t[1] and t[1] > limit / 2]
        worst = max(near, key=lambda t: t[1], default=None)
        if any(h[0] < end and h[1] > at and h[2] == first(slot) for h in hands): w = "HAND"
        elif any(r[1] > ns / 3 for r in by["lag"][bisect.bisect_left(lat, at):bisect.bisect_right(lat, at)]): w = "genlag"
        elif worst: w = worst[2]
        elif any(r[3] == slot for r in by["redir"][bisect.bisect_left(rat, at):bisect.bisect_left(rat, end + 2e4)]): w = "MOVED"
        elif any(f[0] < end and f[1] > at and f[2] == first(slot) for f in fills): w = "FILLING"
        else: w = "q" + tab(slot)["owner"]
        why[w] += 1
        if log is not None: log.append((at, ns, slot, w))
    n = max(1, len(by[series]))
    return f"{100 * sum(why.values()) / n:.1f}%: " + " ".join(f"{k} {100 * v / n:.1f}" for k, v in why.most_common(6) if v > n / 2000), hands
def longest(recs, n=6):
    d = collections.defaultdict(list)
    for r in recs:
        if r[1] > 150e3 and r[4] != "g" and r[2] not in ("adv",): d[r[2]].append(r[1])
    return " ".join(f"{k}:{len(v)}/{sum(v) / 1e6:.0f}/{max(v) / 1e6:.1f}" for k, v in sorted(d.items(), key=lambda kv: -sum(kv[1]))[:n])
