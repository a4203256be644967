"""The command lines, probes and credentials in packaging/, on hosts whose addresses change."""

import json
import shlex
import ssl
import subprocess
import time

import pytest
import yaml

from harness import GIMBAL, Load, members, wait_until
from harness.faults import Faults
from harness.pods import PACKAGING, Kubernetes, Pods
from harness.process import PATIENCE


def status_in_a_coordinators_pod(kubernetes):
    pod = "coordinator-0"
    container = {**kubernetes.spec(pod)["containers"][0], "args": ["status", "--json"]}
    words = (word.replace("/etc/gimbal/secrets", str(kubernetes.secrets / "coordinator"))
             for word in kubernetes.command(pod, container))
    result = kubernetes.network.hosts[pod].run(*words, check=False)
    return json.loads(result.stdout) if result.returncode == 0 else {"healthy": False}


def flaws_of(status, servers):
    """What keeps it from being healthy, with those servers up and each tablet in three zones."""
    if "servers" not in status:
        return ["no status"]
    flaws = [] if status["healthy"] else [f"not healthy: {status['obstacles']}"]
    zones = {one["name"]: one["zone"] for one in status["servers"] if one["state"] == "up"}
    if sorted(zones) != servers:
        return [*flaws, f"not all are up: {status['servers']}"]
    return flaws + [f"not in three zones: {tablet}" for tablet in status["tablets"]
                    if len({zones[name] for name in members(tablet)}) != 3]


@pytest.mark.parametrize("clients", [(), ("--library",)], ids=["stock", "library"])
def test_every_statefulset_rolls_under_load(network, clients):
    kubernetes = Kubernetes(network)
    kubernetes.apply()
    servers = kubernetes.pods_of("server")
    addresses = {network.hosts[pod].address for pod in servers}
    kubernetes.pods.place("near")
    seeds = ",".join(f"{kubernetes.dns_name(pod)}:7000" for pod in servers)
    load = Load(Faults(network), seeds, ["near"], "--tls-ca", kubernetes.secrets / "ca.pem",
                "--password-file", kubernetes.secrets / "password", *clients, rate=500)

    for name in ("etcd", "coordinator", "server"):
        kubernetes.roll(name)
    kubernetes.crash("server-0")

    wait_until(lambda: status_in_a_coordinators_pod(kubernetes)["healthy"], "a healthy cluster")
    load.assert_promises_kept()
    assert addresses.isdisjoint(network.hosts[pod].address for pod in servers)

    # `healthy` says nothing of zones. If one server of a zone stalls while the other is stopping,
    # copies must go to another zone, and the balancer parts them when it has been calm for 3 s.
    deadline = time.monotonic() + PATIENCE
    while flaws := flaws_of(status_in_a_coordinators_pod(kubernetes), servers):
        assert time.monotonic() < deadline, "\n".join(flaws)
        time.sleep(0.1)


def test_only_a_coordinators_key_opens_etcd(network):
    kubernetes = Kubernetes(network)
    kubernetes.apply()

    def is_admitted(identity):
        tls = ssl.create_default_context(cafile=kubernetes.secrets / "etcd-ca.pem")
        tls.load_cert_chain(*(kubernetes.secrets / f"{identity}.{end}" for end in ("pem", "key")))
        try:
            with tls.wrap_socket(network.connect("etcd-0", 2379),
                                 server_hostname=kubernetes.dns_name("etcd-0")) as etcd:
                etcd.sendall(b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n")
                return b" 200 " in etcd.recv(64)
        except (ssl.SSLError, ConnectionError):
            return False

    assert is_admitted("coordinator/etcd") and not is_admitted("server/host")


def test_a_server_without_its_nodes_zone_does_not_start(network):
    kubernetes = Kubernetes(network)
    [first] = kubernetes.spec("server-0")["initContainers"]
    result = subprocess.run(kubernetes.command("server-0", first, has_a_zone=False),
                            capture_output=True, text=True)
    assert result.returncode != 0 and "zone label" in result.stderr


def test_the_compose_file_makes_a_cluster(network):
    pods = Pods(network)
    services = yaml.safe_load((PACKAGING / "compose.yaml").read_text())["services"]
    for name in services:
        pods.place(name)
    for name, service in services.items():
        environment = [f"{key}={value}" for key, value in service["environment"].items()]
        program = service.get("entrypoint", str(GIMBAL))
        pods.start(name, ["env", *environment, program, *shlex.split(service["command"])])
    assert network.processes["init"].wait(180) == 0
    written = network.hosts["init"].run("redis-cli", "-c", "-h", "s1", "-p", 7000, "SET", "a", 1)
    assert written.stdout.split()[-1] == "OK"
    read = network.hosts["init"].run("redis-cli", "-h", "s2", "-p", 6379, "GET", "a")
    assert read.stdout == "1\n"
    with network.connect("c1", 7400) as browser:
        browser.sendall(b"GET /v1/status HTTP/1.1\r\nHost: 127.0.0.1:7400\r\n\r\n")
        assert b" 200 " in browser.recv(64)
