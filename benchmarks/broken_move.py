"""A large move under load, whose source and target are both killed halfway.

Every answer is checked throughout, and at the end there must be three copies of every record.
"""

from harness import COPIES, GIMBAL

from .rig.cores import Cores
from .rig.generator import RECORD_BYTES, Generator, shell, size
from .rig.gimbal import Shuttle, await_command, await_records_command, budget_for, gimbal_cluster


def define(parser):
    parser.add_argument("--size", type=size, default="20G", help="of the range's keys and values")
    parser.add_argument("--rate", type=int, default=60_000, help="keys a second, all in the range")
    parser.set_defaults(background_cpus=1)


def run(args, folder):
    cores = Cores(args)
    keys = args.size // RECORD_BYTES
    with gimbal_cluster(args, cores, folder, budget_for(args.size)) as cluster:
        shuttle = Shuttle.find(cluster)
        victims = [cluster[shuttle.source], cluster[shuttle.target]]
        survivor = next(server for server in cluster.servers if server not in victims)
        generator = Generator(args, cores, folder, survivor.address, "--range", f"{shuttle.slots},keys={keys}")
        generator.load()
        event = " && ".join([
            shell(GIMBAL, "move", shuttle.slots, "--to", shuttle.target, *cluster.admin_flags, "--no-wait", "--ownership-first"),
            await_records_command(cluster, shuttle.target, keys // 2),
            shell("kill", "-KILL", *(victim.pid for victim in victims)),
            await_command(cluster, *(victim.name for victim in victims))])
        phases = generator.run("broken", "--rate", args.rate, "--maps", 28, "--before", 1, "--event", event,
                               "--settle", await_command(cluster) + " && sleep 1", "--no-control")["phases"]
        for victim in victims:
            victim.kill()
        held = sum(server["records"] for server in cluster.status()["servers"] if server["state"] == "up")
    if held != COPIES * keys:
        raise SystemExit(f"the survivors hold {held} records, and should hold {COPIES * keys}")
    return [{
        "records loaded / held by the survivors": (keys, held),
        "seconds until the failover / then until healthy": (phases["during"]["seconds"], phases["after"]["seconds"]),
        "longest outage, ms": max(phase["outage_ms"] for phase in phases.values()),
        "requests / failed": tuple(sum(phase["all"][name] for phase in phases.values())
                                   for name in ("count", "failed")),
    }]
