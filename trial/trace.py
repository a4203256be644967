"""Plays a zone's loss, with a profile of its first second if TRACE is set, and prints pages."""
import collections, glob, json, os, re, subprocess, sys
out, F = "build/bench/bad-day-18", 2000
t0, cpus = json.load(open(out + "/t0.json"))
late = {}
for kind, ms in (("plain", (4, 5, 6)), ("gimbal", (7, 8, 9))):
    late[kind] = [l for m in ms for l in map(json.loads, open(f"{out}/machines/gimbal-{m}/generator0.late"))
                  if 0 <= l["due"] - t0 < 3]
bins = collections.Counter()
for kind, ls in late.items():
    by = collections.defaultdict(list)
    for l in ls:
        t = l["due"] - t0
        by[int(t * 50) * 20 if t < 1 else int(t * 4) * 250].append(l)
        bins[int(t * 100)] += 1
    print(kind, len(ls), " ".join(f"{b}:{len(v)}/{sorted(x['waited_us'] for x in v)[len(v)//2]//1000}/{sorted(x['own_us'] for x in v)[len(v)//2]//1000}" for b, v in sorted(by.items()) if len(v) > 2))
if not os.environ.get("TRACE"): sys.exit()
for kind, ls in late.items():
    print(collections.Counter((l["detour"], re.sub(r"[\d.:]+", "", l["trouble"])[:40]) for l in ls).most_common(4),
          [n for _, n in collections.Counter(l["server"] for l in ls).most_common(12)])
text = subprocess.run(f"perf script -i {out}/perf.data -F comm,pid,cpu,time,ip,sym --no-inline --time {t0:.3f},{t0+1.3:.3f}".split(), capture_output=True, text=True).stdout
def short(s):
    s = s.replace("(anonymous namespace)::", "")
    for _ in range(6): s = re.sub(r"<[^<>]*>", "", s)
    return "::".join(s.split("(")[0].split("::")[-2:])[:36]
S = []
def pid(i, n): return int(open(f"{out}/machines/gimbal-{i}/{n}.pid").read().split()[0])
groups = {"servers": [pid(i, "server") for i in range(10, len(cpus) - 1) if (i - 10) % 3 != 2],
          "gimbalgen": [pid(i, "generator0") for i in (7, 8)], "plaingen": [pid(i, "generator0") for i in (4, 5)]}
OURS = {p for g in groups.values() for p in g}
for block in text.split("\n\n"):
    lines = block.strip("\n").split("\n")
    m = re.match(r"\s*(.*?)\s+(\d+) \[(\d+)\] ([\d.]+):", lines[0])
    if m:
        fr = [l.split(None, 1) for l in lines[1:]]
        user = [short(f[1]) for f in fr if len(f) > 1 and len(f[0]) < 16]
        kern = [f[1] for f in fr if len(f) > 1 and len(f[0]) == 16]
        if int(m[2]) in OURS: S.append((m[1], int(m[2]), float(m[4]) - t0, user, kern))
moved = sorted(t for c, _, t, u, k in S if any("Handover" in f or "Tablets::OnMapChanged" in f for f in u) and t > .3)
A = moved[0] - .01 if moved else .58
B = A + .15
print(f"burst from {A:.3f}")
LET = [("Handover|Sealed|AnswerTo|Install|SealBefore|Tails", "H"), ("OnMapChanged|MapFollower::Apply", "M"), ("LoadGimbalMap|MapLoader|GimbalMap|ClusterSlots|LoadMap|Topology", "m"),
       ("Backup::On", "B"), ("Owner::OnAck|Owner::On", "A"), ("Tablets::Tick", "T"), ("ShardDisk|Scribe", "d"), ("RunBackground", "b"), ("RunQueue::Serve", "Q"),
       ("RingAlarms", "a"), ("SendWhatIsDue", "g"), ("page_fault", "F"), ("sendto|sendmsg|writev", "s"), ("recv", "r"), ("epoll", "e"), ("Pipeline::", "p"), ("accept|sys_close", "c")]
def letter(c, u, k):
    if c.startswith(("python", "swapper")): return " "
    if not any("Shard" in f or "Generator" in f or "EventLoop" in f for f in u) and "shard" not in c and "gimbal" not in c: return "#"
    j = " ".join(u + k)
    return next((l for p, l in LET if re.search(p, j)), ".")
for name, cs in (("s", groups["servers"][:7]), ("g", groups["gimbalgen"]), ("p", groups["plaingen"][:1])):
    for cpu in cs:
        row = [" "] * 200
        for c, at, t, u, k in S:
            if at == cpu and A <= t < A + .2: row[int((t - A) * 1000)] = letter(c, u, k)
        print(name + "|" + "".join(row))
for name, n in (("servers", 110), ("gimbalgen", 45), ("plaingen", 8)):
    cs = set(groups[name]); burst, base = collections.Counter(), collections.Counter()
    for c, at, t, u, k in S:
        into = burst if A <= t < B else base if A - .25 <= t < A - .1 else None
        if at in cs and into is not None:
            if c.startswith("python"): u, k = [], []
            for f in {"[" + c + "]", *u, *(f for f in k if re.search("x64_sys|exc_page_fault$", f))}: into[f] += 1000 / F / len(cs)
    print("==", name, "ms of 150 burst/base")
    print("; ".join(f"{f} {burst[f]:.1f}/{base[f]:.1f}" for f in sorted({*burst, *base}, key=lambda f: -abs(burst[f] - base[f]))[:n]))
