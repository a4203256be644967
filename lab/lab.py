import collections, contextlib, math, os, re, shutil, signal, subprocess, sys, tempfile, time, statistics
from pathlib import Path
ROOT = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(ROOT / "tests"), str(ROOT)]
from harness import GIMBAL, Cluster, SecureCluster, members
from benchmarks.rig.api import Api
from benchmarks.rig.recording import Recording, Tally
from benchmarks.move.gauges import Gauges, hottest_percent, stolen_percent
P = dict(a.split("=") for a in sys.argv[2:])
def par(name, default): return type(default)(P.get(name, default))
CPUS = sorted(os.sched_getaffinity(0))
GEN = ROOT / "build/gimbal"
import why
TR = tempfile.mkdtemp(dir="/dev/shm", prefix="lab-"); os.environ["LAB_DIR"] = TR
import atexit; atexit.register(shutil.rmtree, TR)
SHAPE = (6, 2) if len(CPUS) > 16 else (4, 1)
def say(*w): print(*w, flush=True)
@contextlib.contextmanager
def on(cpus):
    before = os.sched_getaffinity(0); os.sched_setaffinity(0, cpus)
    try: yield
    finally: os.sched_setaffinity(0, before)
class Lab:
    def __init__(self, servers, threads, memory, disks=False, room=0):
        self.dir = Path(tempfile.mkdtemp(prefix="lab-")); self.each = threads + par("spare", 1); self.threads = threads; self.disks = disks
        self.pin = len(CPUS) > 16
        g = 6 if room else 8; self.gen = CPUS[-g:] if self.pin else CPUS[-1:]; self.pool = CPUS[-g - (servers + room) * self.each:-g] if self.pin else CPUS
        os.sched_setaffinity(0, [c for c in CPUS if c not in self.gen + self.pool + (CPUS[2:5] if par('standby', 0) else [])] if self.pin else range(12, 32))
        self.c = (SecureCluster if par('tls', 0) else Cluster)(self.dir, threads, memory, disks, (servers + room) * (2 * threads + 4) + 26)
        self.c.start(servers=0, init=False)
        for i in range(servers):
            cpus = self.cpus_of(i)
            with on(cpus): self.c.add_server(*(["--cpus", ",".join(map(str, cpus[:threads]))]))
        self.c.init()
        if par("standby", 0):
            cpus = self.cpus_of(servers) or CPUS[2:5]
            with on(cpus): self.c.add_server("--cpus", ",".join(map(str, cpus[:threads])))
            self.c.wait_admitted()
        self.api = Api(self.c.admin_flags); self.tr = why.Traces(TR, lambda: {s.pid: s.name for s in self.c.servers})
    def cpus_of(self, i): return self.pool[i * self.each:(i + 1) * self.each] if self.pin else [CPUS[i % 4], CPUS[4]]
    def __enter__(self): return self
    def __exit__(self, *_):
        for p in self.c.processes:
            if p.crashed(): say("CRASHED", p.name, p.log()[-400:])
        with contextlib.suppress(AssertionError): self.c.stop()
        shutil.rmtree(self.dir)
    def bench(self, *f): return list(map(str, [GEN, "bench", "--servers", self.c.servers[2].address, "--cpus", ",".join(map(str, self.gen)), *self.keys, *self.c.client_flags, *f]))
    def load(self, *keys):
        self.keys = keys; t = time.time()
        with on(CPUS): subprocess.run(self.bench("--connections", par("conns", 1), "--load", "--duration", 0), check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        say("loaded", round(time.time() - t))
    def gauge(self): return Gauges(self.api, [s for s in self.c.servers if s.running()])
    def cpu(self):
        r = collections.Counter()
        for s in self.c.servers:
            if s.running():
                for t in Path(f"/proc/{s.pid}/task").iterdir():
                    with contextlib.suppress(OSError): r[s.name, (t / "comm").read_text().strip()[:5]] += int((t / "schedstat").read_text().split()[0])
        return r
    @contextlib.contextmanager
    def traffic(self, rate, *f):
        with on(CPUS): g = subprocess.Popen(self.bench("--driven", "--auction", 40, "--zipf", 0.8, "--rate", rate, "--maps", 16, "--connections", 64, "--window", 0.1, "--save", self.dir / "run", "--client", par("client", "stock"), *f), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert g.stdout.readline() == "ready\n"
        self.tell = lambda line: print(line, file=g.stdin, flush=True); self.rate = rate; self.marks, self.reports = 0, []
        try: yield
        finally:
            self.mark(); time.sleep(.1); g.stdin.close(); g.stdout.read(); g.wait()
            rec = Recording(self.dir / "run"); spans = [p.tally for p in rec.periods[1:]]
            for report in self.reports: say(report(spans))
            say("wrong", rec.wrong_answers, "failed", sum(t.failed for t in spans))
    def mark(self): self.tell("event e"); self.marks += 1; return self.marks - 1
    def find(self, wanted):
        if not self.pin: return
        self.mark(); low, high, g = 0, math.inf, self.gauge()
        for _ in range(10):
            time.sleep(.15); a = g.read(); time.sleep(.35); busy = hottest_percent(a, g.read())
            if abs(busy - wanted) < 2: break
            low, high = (self.rate, high) if busy < wanted else (low, self.rate)
            guess = self.rate * min(2, (wanted / max(busy, 1)) ** 1.3); self.rate = guess if low < guess < high else (low + high) / 2
            self.tell(f"rate {self.rate:.0f}")
        self.reports.append(lambda _, r=self.rate, b=busy: f"# {r / 1e3:.0f}k/s {b:.0f}%")
    def stuck(self):
        a = self.tr.snap(); time.sleep(1); b = self.tr.snap()
        if par("debug", 0):
            for s in self.c.servers: say(s.name, s.pid, s.log()[-600:], {k: v // 1000 for k, v in self.tr.totals(a, b, lambda w: w.startswith(s.name)).items() if v}, [r for r in self.tr.recs((0, {p: (0,) for p in a[1]}), b) if r[2] in ("CROWDED", "CONTENDED") and r[4].startswith(s.name)][-2:], b[0])
            say(subprocess.run("ss -tnpi | grep -A1 'pid=%d,' | grep -A1 -v '^ESTAB 0  *0 ' | cut -c1-150 | grep ESTAB" % self.c[self.watch].pid, shell=True, capture_output=True, text=True).stdout[:1500])
            s = self.c[self.watch]; say(re.findall(rb"^gimbal_(?:pacer|fill|bulk).*", self.api.fetch(f"127.0.0.1:{s.port + 2 * self.threads}", "/metrics")[1], re.M))
        return self.c.gimbal("status").stdout[-600:]
    def irqs(self):
        shards = [c for i in range(len(self.c.servers)) for c in self.cpus_of(i)[:self.threads]]
        rows = [l.split() for f in ("interrupts", "softirqs") for l in open("/proc/" + f)]
        return time.monotonic(), {r[0][:-1]: sum(int(r[1 + c]) for c in shards) for r in rows if r[0] in ("LOC:", "RES:", "CAL:", "NET_RX:")}
    def tablets(self): return self.api.call("status")["tablets"]
    def until(self, ok, limit=par("limit", 40)):
        end = time.monotonic() + limit
        while not ok(self.tablets()):
            if time.monotonic() > end: raise TimeoutError(self.stuck())
            time.sleep(.02)
            if False:
                self.next = time.monotonic() + .4; s = self.c[self.watch]; host, _, port = s.address.rpartition(":")
                self.windows += [float(x) for x in re.findall(rb"^gimbal_pacer_window_bytes\S* (\S+)", self.api.fetch(f"{host}:{int(port) + 2 * self.threads}", "/metrics")[1], re.M)]
    watch, next = None, 0
    @staticmethod
    def settled(ts): return all(t["state"] == "ok" and not t["donors"] for t in ts)
    def op(self, name, act, gb, mirror=True):
        ticks = lambda: list(map(int, open("/proc/stat").readline().split()[1:9]))
        tb = self.tablets(); g = self.gauge(); g0 = g.read(); i0 = self.irqs(); z0 = self.tr.snap(); before = self.mark(); time.sleep(1.0); z1 = self.tr.snap(); i1 = self.irqs(); g1 = g.read(); a = self.cpu(); s0 = ticks(); self.windows = []; self.split = None
        perf = par("perf", "") and subprocess.Popen(["perf", "record", "-q", "-e", "cpu-clock", "-F", "5000", "-g", "-o", "/tmp/seg.perf", "-p", ",".join(str(s.pid) for s in self.c.servers if par("perf", "") == "all" or s.name == self.watch)]); time.sleep(.5 if perf else 0)
        z2 = self.tr.snap(); during = self.mark(); t0 = time.monotonic(); act(); secs = time.monotonic() - t0
        freeing = self.mark(); z3 = self.tr.snap(); b = self.cpu(); s1 = ticks(); i2 = self.irqs(); g2 = g.read() if name[:4] != 'kill' else g1; perf and (perf.send_signal(signal.SIGINT), perf.wait()); time.sleep(par("free", .6))
        z4 = self.tr.snap(); after = self.mark(); time.sleep(1.0); z5 = self.tr.snap(); self.mark(); split = self.split
        d = b - a; w = self.watch; per = lambda n: round(n / 1e6 / gb)
        detail = f" in{per(d[w, 'bulk'])} pg{per(d[w, 'pager'])} out{per(sum(v for k, v in d.items() if k[1] == 'bulk' and k[0] != w))}" if w else ""
        steal = 100 * (s1[7] - s0[7]) / max(1, sum(s1) - sum(s0))
        busy = lambda x, y: [100 * (q[0] - p[0]) / max(1e-9, q[1] - p[1]) for p, q in zip(x.busy_seconds, y.busy_seconds)] or [0]
        rate = lambda x, y, k: (y[1][k] - x[1][k]) / (y[0] - x[0]) / 1e3
        more = f" b{max(busy(g0, g1)):.0f}:{statistics.mean(busy(g0, g1)):.0f}>{statistics.mean(busy(g1, g2)):.0f}" + "".join(f" {k[0]}{rate(i0, i1, k):.0f}>{rate(i1, i2, k):.0f}" for k in i0[1] if par("irq", 0))
        def report(spans):
            ref = Tally([spans[before]] + [spans[after]] * (mirror != 2))
            def ratios(i, ref): return [spans[i].p99_us(s) / ref.p99_us(s) for s in ("all", "moving", "writes", "auctions") if spans[i].count(s) and ref.count(s)]
            text = "/".join(f"{r:.2f}" for r in ratios(split or during, ref if mirror else spans[after]))
            return f"{name} {f'{secs:.2f}s {gb * 1e3 / secs:.0f} ' if name not in ('sham', 'spin', 'tcp') else ''}x{text} fr{max(ratios(freeing, ref) or [0]):.2f} ab{max(ratios(after, spans[before])):.2f} p{ref.p99_us():.0f}{f' st{steal:.1f}' if steal > .1 else ''}{detail}{more}"
        self.reports.append(report)
        if not par("why", 0): return
        tr = self.tr; rest = (tr.recs(z0, z1) if mirror else []) + (tr.recs(z4, z5) if mirror != 2 else []); op = tr.recs(z2, z3)
        def tell(_):
            lines = []
            for series in ("auction", "write")[:par("why", 0)]:
                T = why.pct([r[1] for r in rest if r[2] == series], .99); log = []
                text, hands = why.explain(op, 1.2 * T, tb, series, log)
                med = lambda rs: why.pct([r[1] for r in rs if r[2] == series], .5) / 1e3
                lines.append(f" {series[0]} p50 {med(rest):.0f}>{med(op):.0f} T{T / 1e3:.0f} {text}")
                if par("dump", 0): Path(f"/tmp/seg-{name}-{series}.txt").write_text("\n".join(f"{(r[0] - z2[0]) / 1e6:9.2f} {r[1] / 1e3:7.0f} {r[2:]}" for r in sorted([r for r in op if r[2] not in ("auction", "write", "adv") and not 0 < r[1] < 100e3] + log, key=lambda r: r[0])))
            hs = [(h[1] - h[0]) / 1e6 for h in hands]
            lines.append(f" hand {len(hs)}/{sum(hs):.0f}/{max(hs or [0]):.1f} {why.longest(op, 5)}" + "".join(f" {k}{n}" for k in ("CROWDED", "CONTENDED") if (n := sum(r[2] == k for r in op))))
            if par("cost", 0):
                def cost(who):
                    c, r = tr.totals(z2, z3, who), tr.totals(z0, z1, who); f = (z3[0] - z2[0]) / (z1[0] - z0[0])
                    return " ".join(f"{k}{per(v)}" for k, v in collections.Counter({k: c[k] - f * r[k] for k in c if k != "poll"}).most_common(5))
                lines.append(" sh " + cost(lambda x: x[-1] != "b" and x != "g") + " rl " + cost(lambda x: x[-1] == "b"))
                busy = lambda x, y: [100 * (q[0] - p[0]) / (q[1] - p[1]) for p, q in zip(x.busy_seconds, y.busy_seconds)]
                with contextlib.suppress(Exception): lines.append(" busy " + " ".join(f"{p:.0f}>{q:.0f}" for p, q in zip(busy(g0, g1), busy(g1, g2))))
            if par("irq", 0):
                busy = lambda x, y: statistics.mean([100 * (q[0] - p[0]) / (q[1] - p[1]) for p, q in zip(x.busy_seconds, y.busy_seconds)])
                rate = lambda x, y, k: (y[1][k] - x[1][k]) / (y[0] - x[0]) / 1e3
                with contextlib.suppress(Exception): lines[-1] = f" busy {busy(g0, g1):.0f}>{busy(g1, g2):.0f} " + " ".join(f"{k} {rate(i0, i1, k):.0f}>{rate(i1, i2, k):.0f}" for k in i0[1])
            if par("line", 0):
                t = lambda k: ",".join(f"{(r[0] - z2[0]) / 1e7:.0f}" for r in op if r[2] == k)
                lines.append(f" seal {t('SEALING')} done {t('COMPLETE')}")
            return "\n".join(lines)
        self.reports.append(tell)
    def cmd(self, *w):
        r = subprocess.run([GIMBAL, *map(str, w), *map(str, self.c.admin_flags)], capture_output=True, text=True, timeout=200)
        assert r.returncode == 0, r.stderr[-300:]
def warm():
    code = "import mmap;m=mmap.mmap(-1,%d,flags=mmap.MAP_PRIVATE);m.madvise(14)\nfor a in range(0,len(m),4096):m[a]=1\nprint(1,flush=True);input()"
    free = os.sysconf("SC_AVPHYS_PAGES") * 4096; n = len(CPUS)
    ps = [subprocess.Popen([sys.executable, "-c", code % (free * par("share", .9) // n)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for _ in range(n)]
    for p in ps: p.stdout.readline()
    for p in ps: p.communicate("\n")
def knobs(text): Path("/tmp/knobs.new").write_text(text); os.rename("/tmp/knobs.new", "/tmp/knobs")
def helper(cpu, *words):
    if not Path("/tmp/lab-load").exists(): subprocess.run(["gcc", "-O2", ROOT / "lab/load.c", "-o", "/tmp/lab-load"], check=True)
    with on([cpu]): p = subprocess.Popen(["/tmp/lab-load", *map(str, words)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert p.stdout.readline() == "ready\n"; return p
def release(ps):
    for p in ps: p.stdin.write("\n"); p.stdin.flush()
    return [int(p.communicate()[0]) for p in ps]
def standin(lab, step, servers):
    if not lab.pin: servers = [0, 1, 2, 3]
    cpus = [lab.cpus_of(i)[-1] for i in servers]; lab.watch = None; out = []
    ps = [] if step == "sham" else [helper(c, "spin", 1.5) for c in cpus] if step == "spin" else [helper(cpus[0], "take", 1.5, 14999)] + [helper(c, "send", 1.5, 14999, 550) for c in cpus[1:]]
    def act():
        end = time.monotonic() + 1.5
        for p in ps: p.stdin.write("\n"); p.stdin.flush()
        lab.until(lambda _: time.monotonic() > end)
    lab.op(step, act, 2.5); out = [int(p.communicate()[0]) for p in ps]
    if step == "tcp": lab.reports.append(lambda _: f" {out[0]} MB/s")
def topology():
    for n in (1, 16, 20, 24, 32): r = sorted(release([helper(c, "spin", .3) for c in CPUS[:n]])); say(n, "spinning:", r[0], r[n // 2], r[-1])
    say(subprocess.run("lscpu | grep -E 'Thread|L2|L3|Model|amily'; grep -o 'avx512vl' /proc/cpuinfo | head -1", shell=True, capture_output=True, text=True).stdout.replace("  ", ""))
def move():
    slots, per = par("slots", 256), par("per", 165000)
    with Lab(*SHAPE, f"{int(slots * per * 250 * 1.9 / 1e6 + par('rest', 4000000) * 300 / 1e6) + 3000}M", bool(par("disks", 0))) as lab:
        t = lab.tablets()[0]; src, dst = t["owner"], lab.c.outsiders(t)[0]; span = f"0-{slots - 1}"
        for to in (dst, src): lab.cmd("move", span, "--to", to)
        if par("standby", 0): dst = "s7"
        lab.load("--range", f"{span},keys={slots * per},share=1", "--range", f"{slots}-16383,keys={par('rest', 4000000)},share=11")
        ends = [src, dst]; time.sleep(1)
        if lab.disks: os.sync(); lab.c.wait_saved()
        def go(*flags):
            lab.cmd("move", span, "--to", ends[0], "--no-wait", *flags)
            lab.until(lambda ts: all(t["owner"] == ends[0] and t["state"] == "ok" for t in ts if t["slots"][0] < slots))
        with lab.traffic(par("rate", 400000), "--moving", span):
            for step in par("steps", "60,d,d").split(","):
                if step.isdigit(): lab.find(int(step)); continue
                if step[0] == "r": lab.mark(); lab.tell(f"rate {step[1:]}000"); time.sleep(.5); lab.reports.append(lambda _, s=step: s); continue
                if step in ("drain", "kill"):
                    lab.watch = None; t = lab.tablets()[0]; v = next(s.name for s in lab.c.servers[::-1] if s.running() and s.name not in (*members(t), *(ends if lab.pin else ())) and s.name != "s3" and any(s.name in members(t) for t in lab.tablets()))
                    gone = lambda ts: lab.settled(ts) and all(v not in members(t) for t in ts); held = sum(t["bytes"] for t in lab.tablets() if v in members(t)) / 1e9
                    def kill(): lab.c[v].signal(signal.SIGKILL, spares_the_witness=True); time.sleep(.3); lab.split = lab.mark(); lab.until(gone)
                    lab.op(f"{step}{held:.1f}", kill if step == "kill" else lambda: (lab.cmd("drain", v, "--no-wait"), lab.until(gone)), held, False); continue
                if step[0] == "k": knobs(step[1:].replace("_", " ")); lab.reports.append(lambda _, s=step: s); continue
                if step == "spin6": standin(lab, "spin", range(6)); continue
                if step in ("spin", "tcp", "sham"): standin(lab, step, [int(n[1:]) - 1 for n in (ends[1], *members(lab.tablets()[0]))]); continue
                ends.reverse(); lab.watch = ends[0]
                lab.op(step, lambda: go(*{"d": (), "cf": ("--copy-first",), "of": ("--ownership-first",), "w": ("--waves", 16)}[step]), slots * per * 235 / 1e9)
                lab.until(lab.settled)
def drain():
    gb = par("gb", 3.0)
    with Lab(*SHAPE, f"{int(gb * 2600) + 1000}M", bool(par('disks', 0))) as lab:
        lab.load("--keys", int(gb * 1e9 * 2 / 235)); time.sleep(1)
        with lab.traffic(par("rate", 300000)):
            lab.find(par("busy", 50)); gone = lambda ts: lab.settled(ts) and all("s1" not in members(t) for t in ts)
            for step in par("steps", "drain,drain,kill").split(","):
                held = sum(t["bytes"] for t in lab.tablets() if "s1" in members(t)) / 1e9
                if step in ("spin", "sham"): standin(lab, step, range(6))
                elif step[:5] == "drain":
                    knobs(step[5:] or "0")
                    lab.op(step, lambda: (lab.cmd("drain", "s1", "--no-wait"), lab.until(gone)), held, False); lab.cmd("drain", "s1", "--cancel")
                    t0 = time.time(); lab.cmd("rebalance"); lab.until(lab.settled); lab.reports.append(lambda _, t=time.time() - t0: f" back {t:.1f}s"); time.sleep(1)
                else:
                    def kill(): lab.c["s1"].signal(signal.SIGKILL, spares_the_witness=True); time.sleep(.3); lab.split = lab.mark(); lab.until(gone)
                    lab.op(step, kill, held, False)
def disk():
    gb = par("gb", 2.0)
    with Lab(*SHAPE, f"{int(gb * 2600) + 1000}M", True) as lab:
        lab.load("--keys", int(gb * 1e9 * 2 / 235)); s = lab.c["s1"]
        def again(what):
            t0 = time.time(); s.signal(signal.SIGKILL, spares_the_witness=True); time.sleep(1)
            files = [f for f in (lab.dir / "s1").rglob("*.log")]; size = sum(f.stat().st_size for f in files); t0 = time.time()
            subprocess.run(["xargs", "-P", "2", "-I@", "dd", "if=@", "of=/dev/null", "bs=16M", "iflag=direct", "status=none"], input="\n".join(map(str, files)), text=True); read = time.time() - t0
            with on(lab.cpus_of(0)): s.start()
            time.sleep(5); say(what, f"{size / 1e9:.2f} GB, dd {size / 1e6 / read:.0f} MB/s;", re.findall(r"loaded (\d+) records in (\S+) s", s.log())[-SHAPE[1]:]); lab.until(lab.settled)
        time.sleep(4); again("entries")
        lab.cmd("drain", "s1"); lab.cmd("drain", "s1", "--cancel"); shutil.rmtree(lab.dir / "x", ignore_errors=True)
        s.signal(signal.SIGKILL, spares_the_witness=True); time.sleep(.5); shutil.rmtree(lab.dir / "s1")
        with on(lab.cpus_of(0)): s.start()
        time.sleep(2); t0 = time.time(); lab.cmd("rebalance"); t1 = time.time(); lab.c.wait_saved()
        while "yet to save" in lab.c.gimbal("status").stdout: time.sleep(.2)
        say(f"filled in {t1 - t0:.1f} s, saved {time.time() - t1:.1f} s later"); time.sleep(1); again("images")
def close():
    gb = par("gb", 1.0)
    with Lab(*SHAPE, f"{int(gb * 2600) + 1000}M", True) as lab:
        lab.load("--keys", int(gb * 1e9 * 2 / 235)); s = lab.c["s1"]
        for _ in range(3):
            lab.cmd("drain", "s1"); lab.cmd("drain", "s1", "--cancel"); lab.cmd("rebalance"); t0 = time.time(); at = len(s.log())
            lab.cmd("restart", "s1"); say(f"restart {time.time() - t0:.1f} s", [l[17:90] for l in s.log()[at:].split("\n") if re.search("leaving|loaded|stopp", l)]); lab.until(lab.settled)
def grow():
    gb = par("gb", 4.6); n = 6 if len(CPUS) > 16 else 3
    with Lab(n, 1, f"{int(gb * 2000 / n * 1.5) + 1000}M", room=n) as lab:
        for i in range(n, 2 * n):
            cpus = lab.cpus_of(i)
            with on(cpus): lab.c.add_server("--cpus", cpus[0])
        lab.c.wait_admitted(); lab.load("--keys", int(gb * 1e9 * 2 / 3 / 235)); time.sleep(1)
        with lab.traffic(par("rate", 150000)):
            lab.find(par("busy", 50)); lab.op("grow", lambda: lab.cmd("rebalance"), gb, 2)
            time.sleep(1); held = [sum(t["bytes"] for t in lab.tablets() if s.name in members(t)) for s in lab.c.servers]
            lab.reports.append(lambda _: " MB " + " ".join(f"{h / 1e6:.0f}" for h in held))
try: globals()[sys.argv[1]]()
except Exception as e:
    import traceback; say(traceback.format_exc()[-1900:])
