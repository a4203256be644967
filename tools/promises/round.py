#!/usr/bin/env python3
"""Run every scenario once, side by side, and say of each promise in PROMISES.md whether it was kept. Needs root.

Exit 0 only if no promise was broken and every run reached a verdict; 1 if one was broken; else 2.
No run is repeated or overwritten. A failed run keeps its history; all keep their logs.
"""
import argparse, collections, concurrent.futures, json, os, pathlib, queue, random, re, subprocess, sys, threading, time
from scenarios import SCENARIOS

HERE = pathlib.Path(__file__).resolve().parent
SPOTS = ("spot", "spot2")
ALL, LANE = [*SCENARIOS, *SPOTS], 4  # each run gets a lane of four CPUs to itself
WIDE, TAKING = ("many-tablets-slow", "many-tablets", "overload"), threading.Lock()  # the first two get two lanes, which rows 28 and 29 say
WRONG = {"linearizability", "stale-read", "lost-write", "phantom", "refused-visible", "version", "conditional", "applied-twice",
         "once", "counter", "order", "expired-visible"}
UNPROVEN = {"rig", "too-few", "unread", "undecided"}
LONGEST_FIRST = [WIDE[0], "long-cut", WIDE[1], "brim", WIDE[2], "fills-up", "full", "random", "random-balanced", "blips-slow", "sigterm", "sigterm-no-disk", "balancer", "drain"]


def rows():
    """(number, promise, scenarios, rules) for each row of PROMISES.md."""
    for line in (HERE / "PROMISES.md").read_text().splitlines():
        if re.match(r"\| \d+ \|", line):
            number, promise, _, where, rules = (cell.strip() for cell in line.split("|")[1:6])
            names = set() if where == "not checked here" else set(re.findall(r"[\w-]+", where.removeprefix("all").removeprefix(" but")))
            assert names <= set(ALL), line
            rules = set(re.findall(r"`([\w-]+)`", rules))
            yield number, promise, set(SCENARIOS) ^ names if where.startswith("all") else names, rules | (WRONG if "wrong" in rules else set())


def command(scenario, seed, gimbal):
    return [f"./{scenario}.py", gimbal] if scenario in SPOTS else ["./run.py", scenario, "--gimbal", gimbal, "--seed", str(seed)]


def one(job, args, lanes):
    scenario, seed = job
    with TAKING:
        cpus = [lanes.get() for _ in range(min(args.lanes, 1 + (scenario in WIDE[:2])))]
    (out := args.out / f"{scenario}-{seed}").mkdir(parents=True)
    script, *words = command(scenario, seed, args.gimbal)
    with open(out / "run.txt", "w") as log:
        subprocess.run(["setpriv", "--pdeathsig", "TERM", "taskset", "-c", ",".join(cpus), sys.executable, HERE / script, *words, "--out", out],
                       stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    for lane in cpus:
        lanes.put(lane)
    print(((out / "run.txt").read_text().splitlines() or [f"FAIL {out.name}"])[-1], flush=True)


def summary(folders):
    runs, total, explained = [], collections.Counter(), set()
    for out in sorted(p.parent for folder in folders for p in folder.glob("*/run.txt")):
        scenario, _, seed = out.name.rpartition("-")
        r = json.loads((out / "report.json").read_text()) if (out / "report.json").exists() else {"violations": {"rig": 1}, "found": [["rig", "no verdict"]]}
        runs.append((scenario, seed, out, r))
        total.update({k: r.get(k, 0) for k in ("ops", "proxied", "piped", "repeats", "moves")}, runs=1, faults=len(r.get("faults", ())))
    print(f"\n{'row':>3}  {'':11}  runs  promise")
    verdicts = collections.Counter()
    for number, promise, scenarios, rules in rows():
        mine = [run for run in runs if run[0] in scenarios]
        broken = [(out, kind) for _, _, out, r in mine for kind in r["violations"] if kind in rules]
        proven = [run for run in mine if not UNPROVEN & set(run[3]["violations"]) and run[3].get("whole", True)]
        explained.update(broken)
        verdicts[verdict := "BROKEN" if broken else "kept" if proven and proven == mine and scenarios <= {r[0] for r in mine} else "in part" if proven else "not checked"] += 1
        print(f"{number:>3}  {verdict:11}  {len(mine):4}  {promise[:110]}{'...' * (len(promise) > 110)}")
        if broken:
            print(" " * 24 + "in " + ", ".join(f"{out.name} ({kind})" for out, kind in broken))
    unproven = False
    for scenario, seed, out, r in runs:
        if r["violations"]:
            print(f"\n{' '.join(command(scenario, seed, 'GIMBAL'))}    (see {os.path.relpath(out)}; the machine's longest stall: {r.get('stall', 0)} s)")
        for kind, count in r["violations"].items():
            unproven |= (out, kind) not in explained
            print(f"  {kind} x{count}{'' if (out, kind) in explained else ' (of no row)'}: {next(why for k, why in r['found'] if k == kind)[:300]}")
    print("\n" + ", ".join(f"{n:,} {what}" for what, n in total.items()))
    print(", ".join(f"{verdicts[v]} {v.lower()}" for v in ("kept", "in part", "BROKEN", "not checked")) + "; some runs proved too little" * unproven)
    return 1 if verdicts["BROKEN"] else 2 if unproven or not runs else 0


def main():
    p = argparse.ArgumentParser(description=__doc__)
    p.add_argument("gimbal", nargs="?", help="the program")
    p.add_argument("--cores", help="how many to use, or which, as 0-7,16-19; at least four [all]")
    p.add_argument("--seed", type=int, default=random.randrange(1000, 1_000_000), help="of every run [a fresh one]")
    p.add_argument("--times", type=int, default=1, help="run each scenario this often, with seeds in a row")
    p.add_argument("--only", type=lambda text: text.split(","), default=ALL, help="these scenarios, as blips,roll")
    p.add_argument("--out", type=pathlib.Path, help="for the logs [build/promises/round-SEED]")
    p.add_argument("--sum", type=pathlib.Path, nargs="+", metavar="DIR", help="run nothing; judge the runs in these folders together")
    args = p.parse_args()
    if args.only is ALL and "GIMBAL_OLDER" not in os.environ:  # its row is then not checked
        args.only = [s for s in ALL if s != "upgrade"]
    if args.sum:
        return summary(args.sum)
    cpus = sorted(os.sched_getaffinity(0))
    if args.cores:
        cpus = cpus[:int(args.cores)] if args.cores.isdigit() else [
            n for part in args.cores.split(",") for n in range(int(part.split("-")[0]), int(part.split("-")[-1]) + 1)]
    if not args.gimbal or not os.access(args.gimbal, os.X_OK) or os.geteuid() or len(cpus) < LANE or not set(args.only) <= set(ALL):
        p.error(f"it needs a program, root, {LANE} cores, and scenarios from: {' '.join(ALL)}")
    args.gimbal, args.out = os.path.abspath(args.gimbal), (args.out or pathlib.Path("build", "promises", f"round-{args.seed}")).resolve()
    lanes, began = queue.Queue(), time.monotonic()
    for i in range(0, len(cpus) - LANE + 1, LANE):
        lanes.put(",".join(map(str, cpus[i:i + LANE])))
    args.lanes = lanes.qsize()
    order = sorted(args.only, key=lambda s: (LONGEST_FIRST + [s]).index(s))
    jobs = [(scenario, args.seed + i) for i in range(args.times) for scenario in order]
    print(f"seed {args.seed}: {len(jobs)} runs, {lanes.qsize()} at a time; logs in {os.path.relpath(args.out)}", flush=True)
    with concurrent.futures.ThreadPoolExecutor(lanes.qsize()) as pool:
        list(pool.map(lambda job: one(job, args, lanes), jobs))
    print(f"\nseed {args.seed}: {(time.monotonic() - began) / 60:.1f} minutes")
    return summary([args.out])


if __name__ == "__main__":
    sys.exit(main())
