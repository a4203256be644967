"""A cluster whose servers each have a link of limited speed, in both directions.

This process is their router, so it needs a network of its own: see enter_private_network().
"""

import subprocess
from typing import Any

from harness import Cluster
from harness.process import Host

ROUTER = "10.0.0.1"
FRAME_BYTES = 9000
# What would wait longer is dropped.
QUEUE_MAX = "20ms"


class _Machine(Host):
    def __init__(self, address: str) -> None:
        super().__init__(address)
        self.holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec cat"],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout
        self.holder.stdout.readline()

    def command(self, *words: object) -> list[str]:
        return ["nsenter", "-t", str(self.holder.pid), "-n", *super().command(*words)]


def _run(host: Host, script: str) -> None:
    subprocess.run(host.command("sh", "-ec", script), check=True)


class LinkedCluster(Cluster):
    def __init__(self, *args: Any, megabytes_per_second: int) -> None:
        super().__init__(*args)
        self._shape = (f"root tbf rate {8 * megabytes_per_second}mbit burst {2 * FRAME_BYTES} "
                       f"latency {QUEUE_MAX}")
        self._machines: list[_Machine] = []
        _run(Host(), f"ip address replace {ROUTER} dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward")

    def _place(self, name: str, port_count: int, machine: int | None = None) -> tuple[Host, int]:
        host = self._add_machine(name) if name.startswith("s") else Host(ROUTER)
        return host, self.ports.take(port_count)

    def _listen_flags(self, host: Host, port: int) -> list[object]:
        return [*super()._listen_flags(host, port), "--insecure"]

    def _add_machine(self, name: str) -> Host:
        self._machines.append(host := _Machine(f"10.0.1.{len(self._machines) + 1}"))
        _run(Host(), f"""
            ip link add name to-{name} mtu {FRAME_BYTES} up type veth \
                peer name eth0 mtu {FRAME_BYTES} netns {host.holder.pid}
            ip route add {host.address} dev to-{name} src {ROUTER}
            tc qdisc add dev to-{name} {self._shape}""")
        _run(host, f"""
            ip link set lo up; ip link set eth0 up
            ip address add {host.address} peer {ROUTER} dev eth0; ip route add default via {ROUTER}
            tc qdisc add dev eth0 {self._shape}""")
        return host

    def stop(self) -> None:
        try:
            super().stop()
        finally:
            for host in self._machines:
                # The kernel would take its time, and the next cluster needs the names.
                _run(host, "ip link delete eth0")
                host.holder.communicate()
