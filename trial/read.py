"""trial/read.py PREFIX A B: % of a CPU by thread and second; and by function in seconds 1.5-3 against A-B."""
import collections, re, subprocess, sys
at, cpus = map(float, open(sys.argv[1] + ".at").read().split())
A, B = map(float, sys.argv[2:4]); N = int(sys.argv[4])
text = subprocess.run(["perf", "script", "-i", sys.argv[1] + ".data", "-F", "comm,time,ip,sym", "--no-inline"], capture_output=True, text=True).stdout
C = collections.Counter
by, own, inc = collections.defaultdict(C), [C(), C()], [C(), C()]
def short(s):
    s = s.replace("gimbal::", "").replace("(anonymous namespace)::", "")
    return re.sub(r"<.*>", "", s)[-30:]
for block in (text.split("\n\n") if "\n\n" in text else text.splitlines()):
    m = re.match(r"\s*(.*?)\s+(\d+\.\d+):(.*)", block, re.S)
    if not m: continue
    comm, t = re.sub(r"[/-].*", "", m[1]), float(m[2]) - at
    st = [short(l.split(None, 1)[-1]) for l in m[3].strip().splitlines()]
    by[comm][int(t // 1)] += 100 / 499 / cpus
    if comm in ("python3", "swapper") or not st: continue
    for i, (a, b) in enumerate([(1.5, 3), (A, B)]):
        if a <= t < b:
            w = 100 / 499 / cpus / (b - a)
            own[i][comm[:2] + " " + st[0]] += w
            for s in set(st): inc[i][s] += w
for comm, c in sorted(by.items(), key=lambda x: -sum(x[1].values()))[:4]:
    print(comm, *(round(c[s]) for s in range(-1, 12)))
for name, c, n in (("own grew", own, N), ("incl grew", inc, N)):
    if n: print(name, "; ".join(f"{s} {c[0][s]:.1f}>{c[1][s]:.1f}" for s in sorted(c[1], key=lambda s: c[0][s] - c[1][s])[:n]))
if N > 30:
    for name, c in (("own", own), ("incl", inc)):
        print(name, "; ".join(f"{s} {c[0][s]:.1f}>{v:.1f}" for s, v in c[1].most_common(N + 30)))
