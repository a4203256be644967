"""Auctions of 40 uniform keys from many of Gimbal's clients, on 60 servers that share this machine's CPUs.

It counts messages and connections, and divides the CPU time of whole processes by the keys served. Then it makes one
server after another slow, paused or dead, and counts the late auctions. To measure another release, name its program in
both $GIMBAL and $GIMBAL_GENERATOR.
"""

import collections
import contextlib
import os
import re
import subprocess
import threading
import time
from pathlib import Path

from .rig.bad_link import bad_link, enter_private_network
from .rig.cores import Cores
from .rig.generator import Generator
from .rig.gimbal import await_command, gimbal_cluster

AUCTION_KEYS = 40
# Clients are given this long to notice that a server is slow.
GRACE_SECONDS = 0.2
CALM_SECONDS = 2


def link(**impairment):
    return lambda server, args: bad_link(server.port, server.port + 2 * args.threads + 1, **impairment)


@contextlib.contextmanager
def starved(server, _args):
    """It runs for 5 ms in every 50."""
    def limp():
        while not over.wait(0.005):
            server.pause()
            time.sleep(0.045)
            server.resume()

    over = threading.Event()
    thread = threading.Thread(target=limp)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextlib.contextmanager
def paused(server, _args):
    server.pause()
    yield
    server.resume()


@contextlib.contextmanager
def killed(server, _args):
    server.kill()
    yield


SLOWNESS = {"delay": link(delay=0.02), "loss": link(loss=0.02), "cap": link(bits_per_second=4e6), "cpu": starved}
FAULTS = {**SLOWNESS, "pause": paused, "kill": killed}


def define(parser):
    parser.set_defaults(servers=60, threads=5, generators=8, no_pin=True, no_disk=True, server_flags="--busy-poll off")
    add = parser.add_argument
    add("--records", type=int, default=3_000_000, help="in all")
    add("--rate", type=float, default=300_000, help="keys a second")
    add("--clients", type=int, default=24, help="each with its own map and connections")
    add("--seconds", type=float, default=5, help="of each measurement")
    add("--faults", nargs="*", choices=FAULTS, default=list(FAULTS),
        help="20 ms of delay, 2%% loss, a cap of 4 Mbit/s, a tenth of the CPU, a pause, and a kill")


def sockets_of(pid):
    """For each connection of the process, the port that it goes to and how many packets with data it has sent."""
    text = subprocess.run(["ss", "-tinpOH", "state", "established"], check=True, capture_output=True, text=True).stdout
    return [(int(line.split()[3].rpartition(":")[2]), sum(map(int, re.findall(r"data_segs_out:(\d+)", line))))
            for line in text.splitlines() if f"pid={pid}," in line]


def cpu_seconds(pids):
    stats = (Path(f"/proc/{pid}/stat").read_text().split() for pid in pids)
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def cpus_busy(seconds, *groups):
    """How many CPUs each group of processes keeps busy."""
    before, began = list(map(cpu_seconds, groups)), time.monotonic()
    time.sleep(seconds)
    return [(cpu_seconds(pids) - used) / (time.monotonic() - began) for pids, used in zip(groups, before)]


def late_percent(phase):
    return 100 * phase["late_auctions"] / phase["auctions"]["count"]


def measure_steady(args, cluster, generator, name, *flags):
    servers = [server.pid for server in cluster.servers]
    with generator.driven(name, *flags) as tell:
        time.sleep(CALM_SECONDS)
        sent_before, began = sum(sent for _, sent in sockets_of(generator.pid)), time.monotonic()
        tell("before")
        server_cpus, client_cpus = cpus_busy(args.seconds, servers, [generator.pid])
        tell("unmeasured")
        sockets, seconds = sockets_of(generator.pid), time.monotonic() - began
    phase = generator.summary(name)["phases"]["before"]
    if phase["served_per_second"] < 0.9 * args.rate:
        raise SystemExit(f"{name}: only {phase['served_per_second']:,.0f} keys/s were served; this machine needs a lower --rate")
    ports = collections.Counter(port for port, _ in sockets)
    return {
        "case": name,
        "keys/s": phase["served_per_second"],
        "messages for an auction":
            (sum(sent for _, sent in sockets) - sent_before) / seconds / (phase["auctions"]["count"] / phase["seconds"]),
        "connections to a server":
            max(sum(ports[server.port + i] for i in range(args.threads)) for server in cluster.servers) / args.clients,
        "servers' CPU us a key": 1e6 * server_cpus / phase["served_per_second"],
        "clients' CPU us a key": 1e6 * client_cpus / phase["served_per_second"],
        "auctions' p50 / p99 us": (phase["auctions"]["p50_us"], phase["auctions"]["p99_us"]),
        "late auctions, %": late_percent(phase),
    }


def measure_fault(args, cluster, generator, name, victim):
    with generator.driven(name) as tell:
        time.sleep(CALM_SECONDS / 2)
        tell("before")
        time.sleep(CALM_SECONDS)
        tell("unmeasured" if name in SLOWNESS else "during")
        with FAULTS[name](victim, args):
            if name in SLOWNESS:
                time.sleep(GRACE_SECONDS)
                tell("during")
            time.sleep(args.seconds)
            tell("unmeasured")
    subprocess.run(await_command(cluster), shell=True, check=True)
    phases = generator.summary(name)["phases"]
    during = phases["during"]
    return {
        "case": name,
        "auctions' p50 / p99 us": (during["auctions"]["p50_us"], during["auctions"]["p99_us"]),
        "late auctions, %": late_percent(during),
        "late just before, %": late_percent(phases["before"]),
    }


def run(args, folder):
    enter_private_network()
    cores = Cores(args, crowded=True)
    with gimbal_cluster(args, cores, folder, "512M") as cluster:
        Generator(args, cores, folder, cluster["s1"].address, "--keys", args.records).load()
        generator = Generator(args, cores, folder, cluster["s1"].address, "--keys", args.records, "--client", "gimbal",
                              "--auction", AUCTION_KEYS, "--rate", args.rate, "--maps", args.clients, "--other-writers",
                              connections=args.clients * args.threads)
        time.sleep(CALM_SECONDS)
        [idle] = cpus_busy(CALM_SECONDS, [server.pid for server in cluster.servers])
        rows = [measure_steady(args, cluster, generator, "reads", "--writes", 0),
                measure_steady(args, cluster, generator, "8-to-1")]
        for row in rows:
            row["of which idle servers use"] = 1e6 * idle / row["keys/s"]
        # In the order of FAULTS, since a kill leaves the cluster smaller.
        faults = [name for name in FAULTS if name in args.faults]
        return rows + [measure_fault(args, cluster, generator, name, victim)
                       for name, victim in zip(faults, reversed(cluster.servers))]
