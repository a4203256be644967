"""Plays bad-day-60 under perf, and prints where the servers' CPUs went in each second of the last play."""
import collections, os, re, runpy, subprocess, sys, time
sys.path[:0] = [".", "tests"]
from benchmarks.bad_day import one_machine as om
from benchmarks.rig.cores import USABLE

TAG, PERF = os.environ.get("TAG", "x"), os.environ.get("PERF", "")
OUT = os.environ.get("REPORTS", "/tmp")
if os.environ.get("LOCAL"):
    om._cpus = lambda args, plan: [USABLE] * (1 + plan.clients) + [[USABLE[s.number % 6]] for s in plan.servers]
    om.Stage.cpus_awake = lambda self: om.contextlib.nullcontext()
plays, shown = [], []
play = om.Stage.play

def watched(self, rate, *flags):
    if flags:
        return play(self, rate, *flags)
    table = om.timetable(self.plan, time.time() + om.LEAD_SECONDS)
    when = next((w for w in table if w.name == os.environ.get("EVENT", "zone-loss")), table[-1])
    cpus = sorted({self._cpus[1 + self.plan.clients + s.number][0] for s in self.plan.members if s.zone != "c"})
    shown.extend([when.start - time.time() + time.monotonic(), len(cpus)])
    perf = PERF and subprocess.Popen(
        f"sleep {when.start - time.time() - 1.5}; exec perf record -q -k mono -e cpu-clock -F 499 {'-g' if PERF == 'g' else ''} "
        f"-C {','.join(map(str, cpus))} -o {OUT}/{TAG}.data sleep {when.end - when.start + 1}", shell=True)
    url = f"http://{self.plan.addresses[0]}:{self.plan.server_port + 260}/v1/status"
    looks = [subprocess.Popen(self._hosts[0].command("sh", "-c", f"sleep {when.start + s - time.time()}; curl -s {url} > {OUT}/look{s}")) for s in (5, 8, 11.5)]
    picked = [self._hosts[1 + self.plan.clients + s.number] for s in self.plan.members if s.zone != "c"][:12]
    for i, host in enumerate(picked):
        subprocess.Popen(host.command("sh", "-c", f"sleep {when.start + 7 + i / 10 - time.time()}; ss -tinOH '( sport = :{self.plan.server_port + 3} or dport = :{self.plan.server_port + 3} )' > {OUT}/ss{i}"))
    day = play(self, rate)
    rows = [l for i in range(len(picked)) for l in open(f"{OUT}/ss{i}") if re.search(r"bytes_sent:\d{6}", l)]
    def q(name, pattern, scale=1):
        v = sorted(float(m[1]) * scale for l in rows if (m := re.search(pattern, l)))
        return f"{name} " + "/".join(f"{v[int(len(v) * k)]:.3g}" for k in (.1, .5, .9)) if v else ""
    print("BY-S ss", len(rows), q("pace", r"pacing_rate \d+bps/(\d+)bps", 1 / 8e6), q("rtt", r" rtt:([\d.]+)"), q("min", r"minrtt:([\d.]+)"), q("dr", r"delivery_rate (\d+)bps", 1 / 8e6), q("MB", r"bytes_sent:(\d+)", 1e-6))
    try:
        import json
        sts = [json.load(open(f"{OUT}/look{s}"))["tablets"] for s in (5, 8, 11.5)]
        print("BY-S not ok", *(f"{sum(t['state'] != 'ok' for t in st)}/{len(st)}" for st in sts))
    except Exception as e:
        print("BY-S", e)
    if perf:
        perf.wait()
    steps = [om.timetable.__globals__["Interval"]("", at, at + 1) for at in
             (day._timetable[table.index(when)].start + s for s in range(round(when.end - when.start)))]
    for k in range(len(day._windows)):
        print("BY-S", list(day._windows)[k], *(f"{day.tallies(s)[k].late_percent:.1f}" for s in steps))
    print("BY-S busiest", *(round(100 * day._watch.busiest_share(s.start, s.end)) for s in steps))
    return day

om.Stage.play = watched
sys.argv = ["bench", "bad-day-60", *sys.argv[1:]]
try:
    runpy.run_module("benchmarks", run_name="__main__")
finally:
    open(f"{OUT}/{TAG}.at", "w").write(" ".join(map(str, shown)))
