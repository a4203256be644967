"""The command lines, probes and credentials in packaging/, on hosts whose addresses change."""

import json
import shlex

import pytest
import yaml

from harness import GIMBAL, wait_until

from .faults import Faults
from .load import Load
from .pods import PACKAGING, Kubernetes, Pods


@pytest.mark.parametrize("clients", [(), ("--library",)], ids=["stock", "library"])
def test_every_statefulset_rolls_under_load(network, clients):
    kubernetes = Kubernetes(network)
    kubernetes.apply()
    trust = ("--tls-ca", kubernetes.secrets / "ca.pem")
    at = ",".join(f"{kubernetes.dns_name(pod)}:7400" for pod in kubernetes.pods_of("coordinator"))
    servers = kubernetes.pods_of("server")
    addresses = {network.hosts[pod].address for pod in servers}
    kubernetes.pods.place("near")
    load = Load(Faults(network), ",".join(f"{kubernetes.dns_name(pod)}:7000" for pod in servers), ["near"],
                *trust, "--password-file", kubernetes.password, *clients, rate=500)

    for name in ("etcd", "coordinator", "server"):
        kubernetes.roll(name)
    kubernetes.crash("server-0")

    def healthy_status():
        result = network.router.run(GIMBAL, "status", "--json", "--at", at, *trust,
                                    "--token-file", kubernetes.secrets / "token", check=False)
        return result.returncode == 0 and (status := json.loads(result.stdout))["healthy"] and status

    status = wait_until(healthy_status, "a healthy cluster")
    load.assert_promises_kept()
    assert addresses.isdisjoint(network.hosts[pod].address for pod in servers)
    zones = {server["name"]: server["zone"] for server in status["servers"] if server["state"] == "up"}
    assert sorted(zones) == servers
    assert all(len({zones[name] for name in (t["owner"], *t["backups"])}) == 3 for t in status["tablets"])


def test_the_compose_file_makes_a_cluster(network):
    pods = Pods(network)
    services = yaml.safe_load((PACKAGING / "compose.yaml").read_text())["services"]
    for name in services:
        pods.place(name)
    for name, service in services.items():
        environment = [f"{key}={value}" for key, value in service["environment"].items()]
        pods.start(name, ["env", *environment, service.get("entrypoint", str(GIMBAL)), *shlex.split(service["command"])])
    assert network.processes["init"].popen.wait(180) == 0
    assert network.hosts["init"].run("redis-cli", "-c", "-h", "s1", "-p", 7000, "SET", "a", 1).stdout.split()[-1] == "OK"
    with network.connect("c1", 7400) as browser:
        browser.sendall(b"GET /v1/status HTTP/1.1\r\nHost: 127.0.0.1:7400\r\n\r\n")
        assert b" 200 " in browser.recv(64)
