"""A trial: trial.py crowd|own|move|mix [small]. `sliced` gives the gateways a time slice of 0.3 ms."""
import argparse, ctypes, json, os, resource, struct, subprocess, sys, tempfile, threading, time
from pathlib import Path
from harness import GIMBAL
from . import gateways as g
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
folder, what, small = Path(tempfile.mkdtemp()), sys.argv[1], len(sys.argv) > 2
args = argparse.Namespace(servers=60, threads=1, generators=10, no_disk=True, server_flags="--busy-poll off", background_cpus=0, no_pin=False,
                          bench_flags="", records=3000000, clients=300, all_zones=False, seconds=2, p99_ms=30)
vars(args).update({"crowd": {}, "own": dict(servers=18, generators=12, server_flags="", clients=90, all_zones=True, seconds=1.5, p99_ms=3, records=1800000),
                   "move": dict(servers=4, generators=2, server_flags="", clients=30, all_zones=True, p99_ms=1e9),
                   "mix": dict(servers=3, generators=4, server_flags="", background_cpus=1, records=200000)}[what])
if small:
    vars(args).update(servers=4 if what == "move" else 3, generators=1, records=20000, clients=6, seconds=0.3, p99_ms=0)
ROUNDS = 1 if small else 3
g.CALM_SECONDS = 0.8
g.enter_private_network()
cores = g.Cores(args, crowded=True)

def threads(cluster):
    return [int(t.name) for s in cluster.servers for t in Path(f"/proc/{s.pid}/task").iterdir() if (t / "comm").read_text() == "gateway\n"]

def times(pids):
    total = {"gatew": [0, 0], "shard": [0, 0]}
    for t in (t for pid in pids for t in Path(f"/proc/{pid}/task").iterdir()):
        if (kind := (t / "comm").read_text()[:5]) in total:
            total[kind][0] += int((t / "stat").read_text().split()[13]) / 100
            total[kind][1] += int((t / "schedstat").read_text().split()[1]) / 1e9
    return [*total["gatew"], *total["shard"]]

plain_busy, split = g.cpus_busy, []

def busy(seconds, pids):
    """Also the gateways' and the shards' seconds in user code, and waiting for a CPU, in each second."""
    before, began = times(pids), time.monotonic()
    result = plain_busy(seconds, pids)
    split[:] = [f"{(b - a) / (time.monotonic() - began):.1f}" for a, b in zip(before, times(pids))]
    return result

g.cpus_busy = busy

def climb(name, serving, flags, rates):
    args.auctions = [int(rate * 1000) for rate in rates]
    for row in g.climb(args, cores, serving, folder, name, flags):
        print(name[:2], row["auctions/s"] // 1000, *(f"{v:.3g}" if v < 100 else f"{v:.0f}" for v in list(row.values())[2:]), "|", *split, flush=True)

def gimbal(cluster, way, rates):
    for thread in threads(cluster):
        ctypes.CDLL(None).syscall(314, thread, struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, 300000 * (way == "sliced"), 0, 0), 0)
    climb(way, cluster.servers, g.flags_for(way, args, cluster), rates)

MIXES = {"mget": "--auction 40 --writes 0", "get": "--writes 0", "set": "--writes 1", "get40": "--writes 0 --batch 40", "set40": "--writes 1 --batch 40",
         "hget40": "--writes 0 --batch 40 --hashes-per-slot 1", "get100k": "--writes 0 --value-size 100000 --keys 1000"}
with g.gimbal_cluster(args, cores, folder, "2G", g.zone_of, gateways=True) as cluster:
    g.Generator(args, cores, folder, cluster["s1"].address, "--keys", args.records).load()
    if what == "crowd":
        for _ in range(ROUNDS):
            gimbal(cluster, "gateway", [1, 12, 16, 20, 24, 28, 32, 36])
            gimbal(cluster, "client", [1, 12, 16, 18, 20, 22])
        gimbal(cluster, "sliced", [1, 12, 20, 24, 28])
    if what == "own":
        for _ in range(ROUNDS):
            gimbal(cluster, "gateway", [1, 5, 7, 9, 11, 13, 16])
            gimbal(cluster, "client", [1, 10, 13, 16, 19, 23])
    if what == "move":
        gimbal(cluster, "gateway", [2])
        moving = [True]
        def move():
            while moving[0]:
                for to in ("s1", "s4"):
                    subprocess.run([GIMBAL, "move", "0-16383", "--to", to, "--at", cluster.at], capture_output=True, check=True)
        (mover := threading.Thread(target=move)).start()
        for way in ["gateway", "sliced", "client"] * ROUNDS:
            gimbal(cluster, way, [2])
        moving[0] = False
        mover.join()
    if what == "mix":
        os.sched_setaffinity(threads(cluster)[0], cores.of_server(0)[1:])
        for name, flags in MIXES.items():
            flags = [*flags.split(), "--zipf", 0.8, "--other-writers", *([] if "--keys" in flags else ["--keys", args.records])]
            if name in ("hget40", "get100k"):
                g.Generator(args, cores, folder, cluster["s1"].address, *flags).load()
            out = []
            for _ in range(ROUNDS):
                for way, to in (("plain", cluster["s1"].gateway_address), ("gimbal", cluster["s1"].address)):
                    used = g.gateway_seconds(cluster.servers[:1])
                    phase = g.Generator(args, cores, folder, to, *flags, "--client", way, connections=32 if way == "plain" else 4).run(
                        "mix", "--rate", 0, "--concurrency", 32, "--warmup", 0, "--duration", 0.7, quiet=True)["phases"]["before"]
                    rate = phase["served_per_second"]
                    out.append(f"{rate / 1e3:.0f}K" + (f"/{(g.gateway_seconds(cluster.servers[:1]) - used) / rate / 0.7 * 1e6:.2f}" if way == "plain" else ";"))
            print(name, *out, flush=True)
if what == "own":
    with g.redis_cluster(args, cores, folder) as primaries:
        g.Generator(args, cores, folder, primaries[0].address, "--keys", args.records).load()
        for _ in range(ROUNDS):
            climb("redis", primaries, [primaries[0].address, "--maps", args.clients], [1, 5, 7, 9, 11, 13])
