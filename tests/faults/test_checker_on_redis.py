"""The checker can fail, and does not cry wolf: Redis Cluster is its control."""

import time

import pytest

from harness import PORT, Connection, Load, both_ways, wait_until
from harness.faults import Faults

NODES = [f"r{n}" for n in range(6)]


def ask(network, name, *command):
    try:
        with Connection(PORT, network.connect(name, PORT)) as connection:
            return connection.call(*command)
    except OSError:  # Not listening yet.
        return ""


@pytest.fixture
def load(network):
    for name in NODES + ["near", "far"]:
        network.add_host(name)
    for name in NODES:
        (network.directory / name).mkdir()
        network.start(name, "redis-server", "--port", PORT, "--dir", network.directory / name,
                      "--protected-mode", "no", "--cluster-enabled", "yes", "--save", "",
                      "--cluster-node-timeout", 1000, "--repl-diskless-sync-delay", 0)
    wait_until(lambda: all(ask(network, name, "PING") for name in NODES), "Redis to start")
    addresses = [f"{network.hosts[name].address}:{PORT}" for name in NODES]
    network.router.run("redis-cli", "--cluster", "create", *addresses, "--cluster-replicas", 1,
                       "--cluster-yes")
    wait_until(lambda: all("cluster_state:ok" in ask(network, name, "CLUSTER", "INFO")
                           for name in NODES), "Redis to agree")
    wait_until(lambda: all("master_link_status:up" in ask(network, name, "INFO")
                           for name in NODES[3:]), "the replicas")
    return Load(Faults(network), ",".join(addresses), ["near", "far"], "--plain")


def test_passes_redis_without_faults(load):
    time.sleep(2)
    assert load.assert_promises_kept()["acknowledged_writes"] > 100


def test_catches_redis_losing_writes_in_a_partition(network, load):
    def masters():
        return [name for name in NODES if "role:master" in ask(network, name, "INFO")]

    load.faults.cut(both_ways(["r0", "far"], NODES[1:] + ["near"]))
    wait_until(lambda: len(masters()) == 4, "a replica to take over")
    load.faults.heal()
    wait_until(lambda: "r0" not in masters(), "the old master to give way")
    assert load.verdict("--allow-clusterdown")["violations"]["durable"] > 0
