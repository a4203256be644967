"""A trial: knobs.py SERVERS GENERATORS 'rate,name=value,...'..."""
import argparse, os, resource, struct, sys, tempfile, time
from pathlib import Path
from . import gateways as g
NAMES = "r w log grest srest batch owner x y z".split()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
folder = Path(tempfile.mkdtemp())
(folder / "k").write_bytes(bytes(256))
os.environ["KNOBS"] = str(folder / "k")
n = int(sys.argv[1])
args = argparse.Namespace(servers=n, threads=1, generators=int(sys.argv[2]), no_disk=True, server_flags="--busy-poll off",
                          background_cpus=0, no_pin=False, bench_flags="", records=50000 * n, clients=5 * n, all_zones=False, seconds=2, p99_ms=30)
g.CALM_SECONDS = 1
g.enter_private_network()
cores = g.Cores(args, crowded=True)
began = time.time()
with g.gimbal_cluster(args, cores, folder, "1G", g.zone_of, gateways=True) as cluster:
    g.Generator(args, cores, folder, cluster["s1"].address, "--keys", args.records).load()
    for step in sys.argv[3:]:
        if time.time() > began + int(os.environ.get("LIMIT", 400)):
            break
        rate, *pairs = step.split(",")
        given = dict(pair.split("=") for pair in pairs)
        with open(folder / "k", "r+b") as file:
            file.write(struct.pack("10q", *(int(given.get(name, 0)) for name in NAMES)))
        way = "client" if "client" in given else "gateway"
        args.auctions = [int(float(rate) * 1000)]
        for row in g.climb(args, cores, cluster.servers, folder, way, g.flags_for(way, args, cluster)):
            print(step, "|", *(f"{v:.3g}" if v < 100 else f"{v:.0f}" for v in list(row.values())[2:]), flush=True)
