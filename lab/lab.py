import collections, contextlib, math, os, re, shutil, signal, subprocess, sys, tempfile, time, statistics
from pathlib import Path
ROOT = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(ROOT / "tests"), str(ROOT)]
from harness import GIMBAL, Cluster, members
from benchmarks.rig.api import Api
from benchmarks.rig.recording import Recording, Tally
from benchmarks.move.gauges import Gauges, hottest_percent, stolen_percent
P = dict(a.split("=") for a in sys.argv[2:])
def par(name, default): return type(default)(P.get(name, default))
CPUS = sorted(os.sched_getaffinity(0))
GEN = ROOT / "build/gimbal"
def say(*w): print(*w, flush=True)
@contextlib.contextmanager
def on(cpus):
    before = os.sched_getaffinity(0); os.sched_setaffinity(0, cpus)
    try: yield
    finally: os.sched_setaffinity(0, before)
class Lab:
    def __init__(self, servers, threads, memory, disks=False):
        self.dir = Path(tempfile.mkdtemp(prefix="lab-")); self.each = threads + par("spare", 1); self.threads = threads; self.disks = disks
        self.pin = len(CPUS) > 16
        self.gen = CPUS[-8:] if self.pin else CPUS[-1:]; self.pool = CPUS[-8 - servers * self.each:-8] if self.pin else CPUS
        os.sched_setaffinity(0, [c for c in CPUS if c not in self.gen + self.pool + (CPUS[2:5] if par('standby', 0) else [])] or self.pool)
        self.c = Cluster(self.dir, threads, memory, disks, servers * (2 * threads + 4) + 26)
        self.c.start(servers=0, init=False)
        for i in range(servers):
            cpus = self.cpus_of(i)
            with on(cpus): self.c.add_server(*(["--cpus", ",".join(map(str, cpus[:threads]))] if self.pin else []))
        self.c.init()
        if par("standby", 0):
            cpus = self.cpus_of(servers) or CPUS[2:5]
            with on(cpus): self.c.add_server("--cpus", ",".join(map(str, cpus[:threads])))
            self.c.wait_admitted()
        self.api = Api(self.c.admin_flags)
    def cpus_of(self, i): return self.pool[i * self.each:(i + 1) * self.each] if self.pin else self.pool
    def __enter__(self): return self
    def __exit__(self, *_):
        for p in self.c.processes:
            if p.crashed(): say("CRASHED", p.name, p.log()[-400:])
        with contextlib.suppress(AssertionError): self.c.stop()
        shutil.rmtree(self.dir)
    def bench(self, *f): return list(map(str, [GEN, "bench", "--servers", self.c.servers[2].address, "--cpus", ",".join(map(str, self.gen)), *self.keys, *f]))
    def load(self, *keys):
        self.keys = keys; t = time.time()
        with on(CPUS): subprocess.run(self.bench("--connections", 1, "--load", "--duration", 0), check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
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
        self.mark(); low, high, g = 0, math.inf, self.gauge()
        for _ in range(10):
            time.sleep(.15); a = g.read(); time.sleep(.35); busy = hottest_percent(a, g.read())
            if abs(busy - wanted) < 2: break
            low, high = (self.rate, high) if busy < wanted else (low, self.rate)
            guess = self.rate * min(2, (wanted / max(busy, 1)) ** 1.3); self.rate = guess if low < guess < high else (low + high) / 2
            self.tell(f"rate {self.rate:.0f}")
        self.reports.append(lambda _, r=self.rate, b=busy: f"# {r / 1e3:.0f}k/s {b:.0f}%")
    def tablets(self): return self.api.call("status")["tablets"]
    def until(self, ok, limit=100):
        end = time.monotonic() + limit
        while not ok(self.tablets()):
            if time.monotonic() > end: raise TimeoutError
            time.sleep(.02)
            if self.watch and time.monotonic() > self.next:
                self.next = time.monotonic() + .4; s = self.c[self.watch]; host, _, port = s.address.rpartition(":")
                self.windows += [float(x) for x in re.findall(rb"^gimbal_pacer_window_bytes\S* (\S+)", self.api.fetch(f"{host}:{int(port) + 2 * self.threads}", "/metrics")[1], re.M)]
    watch, next = None, 0
    @staticmethod
    def settled(ts): return all(t["state"] == "ok" and not t["donors"] for t in ts)
    def op(self, name, act, gb, mirror=True):
        ticks = lambda: list(map(int, open("/proc/stat").readline().split()[1:9]))
        before = self.mark(); time.sleep(1.2); a = self.cpu(); s0 = ticks(); self.windows = []; self.split = None
        during = self.mark(); t0 = time.monotonic(); act(); secs = time.monotonic() - t0
        freeing = self.mark(); b = self.cpu(); s1 = ticks(); time.sleep(par("free", 2.0))
        after = self.mark(); time.sleep(1.2); self.mark(); split = self.split
        d = b - a; w = self.watch; per = lambda n: round(n / 1e6 / gb)
        detail = f" w{statistics.median(self.windows or [0]) / 1024:.0f}K in{per(d[w, 'bulk'])} pg{per(d[w, 'pager'])} out{per(sum(v for k, v in d.items() if k[1] == 'bulk' and k[0] != w))}" if w else ""
        steal = 100 * (s1[7] - s0[7]) / max(1, sum(s1) - sum(s0))
        def report(spans):
            ref = Tally([spans[before], spans[after]])
            def ratios(i, ref): return [spans[i].p99_us(s) / ref.p99_us(s) for s in ("all", "moving", "writes", "auctions") if spans[i].count(s) and ref.count(s)]
            text = "/".join(f"{r:.2f}" for r in ratios(split or during, ref if mirror else spans[after]))
            return f"{name} {gb:.1f}G {secs:.2f}s {gb * 1e3 / secs:.0f} x{text} fr{max(ratios(freeing, ref)):.2f} ab{max(ratios(after, spans[before])):.2f} p{ref.p99_us():.0f} st{steal:.1f}{detail}"
        self.reports.append(report)
    def cmd(self, *w):
        r = subprocess.run([GIMBAL, *map(str, w), *map(str, self.c.admin_flags)], capture_output=True, text=True, timeout=200)
        assert r.returncode == 0, r.stderr[-300:]
def warm():
    code = "import mmap;m=mmap.mmap(-1,%d,flags=mmap.MAP_PRIVATE);m.madvise(14)\nfor a in range(0,len(m),4096):m[a]=1\nprint(1,flush=True);input()"
    free = os.sysconf("SC_AVPHYS_PAGES") * 4096; n = len(CPUS)
    ps = [subprocess.Popen([sys.executable, "-c", code % (free * .9 // n)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for _ in range(n)]
    for p in ps: p.stdout.readline()
    for p in ps: p.communicate("\n")
def knobs(text): Path("/tmp/knobs.new").write_text(text); os.rename("/tmp/knobs.new", "/tmp/knobs")
def move():
    slots, per = par("slots", 256), par("per", 165000)
    with Lab(6, 2, f"{int(slots * per * 250 * 1.9 / 1e6) + 3000}M", bool(par("disks", 0))) as lab:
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
                if step[0] == "k": knobs(step[1:].replace("_", " ")); lab.reports.append(lambda _, s=step: s); continue
                ends.reverse(); lab.watch = ends[0]
                lab.op(step, lambda: go(*{"d": (), "cf": ("--copy-first",), "of": ("--ownership-first",), "w": ("--waves", 16)}[step]), slots * per * 235 / 1e9)
                lab.until(lab.settled)
def drain():
    gb = par("gb", 3.0)
    with Lab(6, 2, f"{int(gb * 2600) + 1000}M") as lab:
        lab.load("--keys", int(gb * 1e9 * 2 / 235)); time.sleep(1)
        with lab.traffic(300000):
            lab.find(50); gone = lambda ts: lab.settled(ts) and all("s1" not in members(t) for t in ts)
            for step in par("steps", "drain,drain,kill").split(","):
                held = sum(t["bytes"] for t in lab.tablets() if "s1" in members(t)) / 1e9
                if step == "drain":
                    lab.op(step, lambda: (lab.cmd("drain", "s1", "--no-wait"), lab.until(gone)), held, False); lab.cmd("drain", "s1", "--cancel")
                    t0 = time.time(); lab.cmd("rebalance"); lab.until(lab.settled); lab.reports.append(lambda _, t=time.time() - t0: f" back {t:.1f}s"); time.sleep(1)
                else:
                    def kill(): lab.c["s1"].signal(signal.SIGKILL, spares_the_witness=True); time.sleep(.3); lab.split = lab.mark(); lab.until(gone)
                    lab.op(step, kill, held, False)
try: globals()[sys.argv[1]]()
except Exception as e:
    import traceback; say(traceback.format_exc()[-600:])
