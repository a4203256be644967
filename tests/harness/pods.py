"""Acts out what Kubernetes and Compose do with the files in packaging/, without either.

Each start of a pod is on a new host with a new address, and the old address goes silent. Names are
in a hosts file that every process here sees in place of the machine's.
"""

import itertools
import os
import re
import signal
import ssl
import subprocess
from pathlib import Path

import yaml

from .network import Namespace
from .process import GIMBAL, wait_until

PACKAGING = Path(__file__).parents[2] / "packaging"
DOMAIN = "gimbal.svc.cluster.local"


class NamingHost(Namespace):
    def __init__(self, host, folder):
        super().__init__(host.holder, host.address)
        self.folder = folder

    def command(self, *words):
        mount = 'for f in hosts nsswitch.conf; do mount --bind "$0/$f" /etc/$f; done; exec "$@"'
        return super().command("unshare", "-m", "sh", "-ec", mount, self.folder,
                               "env", "RESOLV_MULTI=on", *words)


class Pods:
    def __init__(self, network):
        self.network, self.folder = network, network.directory
        self._addresses = {"localhost": "127.0.0.1"}
        self._serial = itertools.count()
        (self.folder / "nsswitch.conf").write_text("hosts: files\n")
        (self.folder / "hosts").touch()
        self._publish()
        network.router = NamingHost(network.router, self.folder)

    def place(self, name, dns_name=None):
        """Gives the name a new host."""
        link = f"h{next(self._serial)}"
        host = self.network.hosts[name] = NamingHost(self.network.add_host(link), self.folder)
        host.link = link
        self._addresses[dns_name or name] = host.address
        self._publish()

    def start(self, name, words, secrets=""):
        """The words are a container's command line. Its folders become folders of the test."""
        volume = self.folder / name
        volume.mkdir(exist_ok=True)
        return self.network.start(name, *(
            word.replace("/var/lib/gimbal", str(volume))
            .replace("/etc/gimbal/secrets", str(secrets)) for word in words))

    def delete(self, name, dns_name, how=signal.SIGTERM):
        """Returns its exit code."""
        process = self.network.processes[name]
        process.signal(how)
        exit_code = process.wait(120)
        self.network.router.run("ip", "link", "delete", f"to-{self.network.hosts[name].link}")
        del self._addresses[dns_name]
        self._publish()
        return exit_code

    def _publish(self):
        # The file is mounted, so it cannot be replaced. One write of a fixed size changes it.
        # A pod's name ends with that of its Service, which stands for all its pods.
        lines = "".join(f"{address} {name} {name.partition('.')[2]}\n"
                        for name, address in self._addresses.items())
        with open(self.folder / "hosts", "r+b") as hosts:
            os.pwrite(hosts.fileno(), lines.encode().ljust(4096, b"\n"), 0)


class Kubernetes:
    """The StatefulSets and the Job of packaging/kubernetes, in three zones."""

    def __init__(self, network):
        self.network, self.pods = network, Pods(network)
        self.secrets = network.directory / "secrets"
        manifests = PACKAGING / "kubernetes"
        subprocess.run([manifests / "make-secrets.sh", self.secrets], check=True)
        kustomization = yaml.safe_load((manifests / "kustomization.yaml").read_text())
        for secret in kustomization["secretGenerator"]:
            made = set((self.secrets / secret["name"]).iterdir())
            assert made == {network.directory / file for file in secret["files"]}
        self.specs = {item["metadata"]["name"]: item["spec"]
                      for file in kustomization["resources"]
                      for item in yaml.safe_load_all((manifests / file).read_text())
                      if item["kind"] in ("StatefulSet", "Job")}

    def apply(self):
        everyone = [pod for name in ("etcd", "coordinator", "server") for pod in self.pods_of(name)]
        for pod in everyone:
            self.pods.place(pod, self.dns_name(pod))
        for pod in everyone:
            self.start(pod)
        self.pods.place("init")
        job = self.start("init")
        assert job.wait(180) == 0, job.log()
        for pod in everyone:
            self.await_ready(pod)

    def roll(self, name):
        """As a rolling update does: from the highest number down, each when the last is ready."""
        for pod in reversed(self.pods_of(name)):
            exit_code = self.pods.delete(pod, self.dns_name(pod))
            assert exit_code == 0 or name == "etcd"
            self.recreate(pod)

    def crash(self, pod):
        self.pods.delete(pod, self.dns_name(pod), signal.SIGKILL)
        self.recreate(pod)

    def recreate(self, pod):
        self.pods.place(pod, self.dns_name(pod))
        self.start(pod)
        self.await_ready(pod)

    def pods_of(self, name):
        return [f"{name}-{i}" for i in range(self.specs[name]["replicas"])]

    def dns_name(self, pod):
        return f"{pod}.{self.specs[pod.partition('-')[0]]['serviceName']}.{DOMAIN}"

    def spec(self, pod):
        return self.specs[pod.partition("-")[0]]["template"]["spec"]

    def start(self, pod):
        spec = self.spec(pod)
        for first in spec.get("initContainers", []):
            subprocess.run(self.command(pod, first), check=True)
        secrets = self.secrets / spec["volumes"][0]["secret"]["secretName"]
        return self.pods.start(pod, self.command(pod, spec["containers"][0]), secrets)

    def command(self, pod, container, has_a_zone=True):
        zone = f"zone{ord(pod[-1]) % 3}" if has_a_zone else ""
        fields = {"metadata.name": pod, "metadata.labels['topology.kubernetes.io/zone']": zone}
        values = {one["name"]: one.get("value") or fields[one["valueFrom"]["fieldRef"]["fieldPath"]]
                  for one in container.get("env", [])}
        words = container.get("command", [str(GIMBAL)]) + container.get("args", [])
        return ["env", *(f"{name}={value}" for name, value in values.items()),
                *(re.sub(r"\$\((\w+)\)", lambda found: values[found[1]], word) for word in words)]

    def await_ready(self, pod):
        container = self.spec(pod)["containers"][0]
        probes = [probe["httpGet"] for kind, probe in container.items() if kind.endswith("Probe")]
        wait_until(lambda: all(self._passes(pod, probe) for probe in probes), f"{pod} to be ready")

    def _passes(self, pod, probe):
        assert not self.network.processes[pod].crashed(), self.network.processes[pod].log()
        # The kubelet asks at the pod's address, and checks no certificate.
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        host = f"{self.network.hosts[pod].address}:{probe['port']}"
        try:
            plain = self.network.connect(pod, probe["port"])
            with tls.wrap_socket(plain) if probe["scheme"] == "HTTPS" else plain as connection:
                connection.sendall(f"GET {probe['path']} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
                return b" 200 " in connection.recv(64)
        except OSError:
            return False
