"""Gives the servers, the load generator and everything else separate CPUs."""

import contextlib
import os

# Taken before this process confines itself.
USABLE = sorted(os.sched_getaffinity(0))
# For etcd, the coordinator, the commands that events run, and the generator's bookkeeping.
SPARE_LEAST = 2


class Cores:
    """Lists of CPUs, which are empty if nothing is pinned. `crowded` servers may share theirs."""

    def __init__(self, args, crowded=False, local_servers=True):
        self.threads = args.threads
        self.per_server = args.threads + args.background_cpus
        wanted = args.servers * self.per_server if local_servers else 0
        if crowded:
            room = (len(USABLE) - args.generators - SPARE_LEAST) // self.per_server
            wanted = min(args.servers, max(1, room)) * self.per_server
        generators = min(args.generators, len(USABLE) - wanted - SPARE_LEAST)
        self.servers, self.generators = [], []
        if args.no_pin or generators < 1:
            print("Nothing is pinned, so the latencies mean little.")
            self.generator_flags = ["--threads", max(1, min(args.generators, len(USABLE) // 4))]
            return
        spare = USABLE[:-wanted - generators]
        self.servers, self.generators = USABLE[len(spare):-generators], USABLE[-generators:]
        self.generator_flags = cpus_flag(self.generators)
        os.sched_setaffinity(0, spare)
        print(f"CPUs: servers {self.servers}, generator {self.generators}, the rest {spare}")

    @property
    def shards(self):
        return [cpu for at, cpu in enumerate(self.servers) if at % self.per_server < self.threads]

    def of_server(self, index):
        """One for each shard, and then those for background threads."""
        first = index * self.per_server % max(1, len(self.servers))
        return self.servers[first:first + self.per_server]


def cpus_flag(cpus):
    return ["--cpus", ",".join(map(str, cpus))] if cpus else []


@contextlib.contextmanager
def confined_to(cpus):
    """Processes that are started inside stay on these CPUs."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus or before)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)
