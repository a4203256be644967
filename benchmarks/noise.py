"""Counts the servers that are ejected from a healthy cluster under load, while all its links are noisy. The goal is none.

Every packet that a server sends from one of its ports gets a random delay, which also reorders them, and a few are lost.
"""

import re
import time

from .rig.bad_link import bad_link, enter_private_network
from .rig.cores import Cores
from .rig.generator import Generator
from .rig.gimbal import gimbal_cluster

EJECTIONS = {"declared down": r" is down: ", "found limping": r" is limping: ", "tablets repaired": r" go from .* to "}


def define(parser):
    parser.set_defaults(servers=6, threads=1, generators=1, no_pin=True, no_disk=True, server_flags="--busy-poll off")
    add = parser.add_argument
    add("--minutes", type=float, default=60, help="Send load for this many minutes.")
    add("--rate", type=float, default=2000, help="Send this many keys a second.")
    add("--jitter-ms", type=float, default=1, help="Delay packets by an exponentially distributed time with this mean.")
    add("--loss-percent", type=float, default=0.1, help="Drop this percentage of the packets.")


def run(args, folder):
    enter_private_network()
    cores = Cores(args)
    with gimbal_cluster(args, cores, folder, "256M") as cluster:
        generator = Generator(args, cores, folder, cluster["s1"].address, "--keys", 100_000, connections=args.threads)
        generator.load()
        last_port = cluster.servers[-1].port + 2 * args.threads + 1
        with bad_link(cluster["s1"].port, last_port, jitter=args.jitter_ms / 1000, loss=args.loss_percent / 100):
            with generator.driven("noise", "--client", "gimbal", "--auction", 40, "--rate", args.rate) as tell:
                tell("before")
                time.sleep(60 * args.minutes)
            log = cluster["c1"].log()
    phase = generator.summary("noise")["phases"]["before"]
    return [{"minutes": args.minutes, **{name: len(re.findall(text, log)) for name, text in EJECTIONS.items()},
             "requests": phase["all"]["count"], "failed": phase["all"]["failed"],
             "p50 / p99 us": (phase["all"]["p50_us"], phase["all"]["p99_us"])}]
