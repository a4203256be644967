"""Debian's Redis Cluster with three copies, on the CPUs that Gimbal's servers get.

A Redis process has one thread, so each shard's CPU runs one primary. The replicas run on the servers' spare CPUs,
or beside the primaries if there are none.
"""

import contextlib
import subprocess

from harness import COPIES, Connection, PortBlock, Process, wait_until

from .cores import confined_to
from .generator import shell

# Fewer round trips than redis-cli's default of 10.
KEYS_PER_MIGRATE = 100


def _ask(node, *words):
    try:
        with Connection(node.port) as connection:
            return connection.call(*words)
    except OSError:
        return ""


@contextlib.contextmanager
def redis_cluster(args, cores, folder):
    """Yields the primaries, in the order of their slots."""
    primaries = args.servers * args.threads
    ports, nodes = PortBlock(2 * COPIES * primaries), []
    try:
        for index in range(COPIES * primaries):
            name, port = f"redis{index + 1}", ports.take(2)
            own = cores.of_server(index % primaries // args.threads)
            spare = own[args.threads:] if index >= primaries else []
            with confined_to(spare or cores.shards[index % primaries:][:1]):
                nodes.append(Process(name, port, [
                    "redis-server", "--bind", "127.0.0.1", "--port", port, "--cluster-port", port + 1,
                    "--cluster-enabled", "yes", "--cluster-config-file", f"{name}-{port}.conf",
                    "--dir", folder, "--dbfilename", f"{name}-{port}.rdb", "--save", "",
                    "--repl-diskless-sync-delay", 0,
                    "--client-output-buffer-limit", "replica 0 0 0",
                ], folder).start())
        wait_until(lambda: all(_ask(node, "PING") for node in nodes), "Redis to start")
        subprocess.run(["redis-cli", "--cluster", "create", *(node.address for node in nodes),
                        "--cluster-replicas", str(COPIES - 1), "--cluster-yes"],
                       check=True, stdout=subprocess.DEVNULL)
        wait_until(lambda: all("cluster_state:ok" in _ask(node, "CLUSTER", "INFO") for node in nodes)
                   and all(_ask(node, "INFO", "replication").count("state=online") == COPIES - 1
                           for node in nodes[:primaries]), "Redis to form a cluster")
        yield nodes[:primaries]
    finally:
        for node in nodes:
            node.kill()
        ports.release()


def reshard_commands(primaries, slot_count):
    """Move slots 0 to slot_count - 1 from the first primary to the second, and back."""
    ids = [_ask(node, "CLUSTER", "MYID") for node in primaries[:2]]
    return [shell("redis-cli", "--cluster", "reshard", primaries[0].address, "--cluster-from", source,
                  "--cluster-to", target, "--cluster-slots", slot_count, "--cluster-yes",
                  "--cluster-pipeline", KEYS_PER_MIGRATE) + " >/dev/null"
            for source, target in (ids, ids[::-1])]


def agreement_command(primaries):
    """Waits until the nodes agree about the slots; redis-cli will not reshard before."""
    check = shell("redis-cli", "--cluster", "check", primaries[0].address)
    return f"for try in $(seq 300); do {check} >/dev/null && exit; sleep 0.2; done; exit 1"
