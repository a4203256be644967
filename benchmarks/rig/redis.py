"""Debian's Redis Cluster with three copies, on the CPUs that Gimbal's servers get.

A Redis process has one thread, so each shard's CPU runs one primary. The replicas run on the servers' spare CPUs,
or beside the primaries if there are none.
"""

import contextlib
import subprocess

from harness import COPIES, Connection, PortBlock, Process, wait_until

from .cores import confined_to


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
