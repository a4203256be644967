"""Hosts in private network namespaces, joined by a router that can drop their packets.

Everything lives in one new user namespace, so it needs no root, touches nothing outside, and
vanishes with the test's process.
"""

import functools
import itertools
import os
import re
import socket
import subprocess
import sys

from .process import Host, Process

ROUTER = "10.0.0.1"
os.environ["PATH"] += ":/usr/sbin:/sbin"

RULES = """
table ip faults {
  set cut { type ipv4_addr . ipv4_addr; }
  chain forward { type filter hook forward priority 0; ip saddr . ip daddr @cut drop; }
}
"""

# Holds the router's namespace open, and makes sockets in it for the test.
SOCKET_MAKER = """
import socket
channel = socket.socket(fileno=0)
while channel.recv(1):
    with socket.socket() as made:
        socket.send_fds(channel, [b"s"], [made.fileno()])
"""


@functools.cache
def why_unavailable():
    """None if this machine can run the fault tests."""
    probe = "ip link add name left type veth peer name right && nft -f -"
    result = subprocess.run(["unshare", "-Urn", "sh", "-c", probe], input=RULES, text=True,
                            capture_output=True)
    if result.returncode == 0:
        return None
    return f"needs user namespaces, veth and nftables: {result.stderr.strip()}"


class Namespace(Host):
    def __init__(self, holder, address):
        super().__init__(address)
        self.holder = holder

    def command(self, *words):
        enter = ["nsenter", "-t", str(self.holder.pid), "-U", "-n", "--preserve-credentials"]
        return enter + super().command(*words)

    def run(self, *words, check=True, timeout=60, **options):
        result = subprocess.run(self.command(*words), text=True, capture_output=True,
                                timeout=timeout, **options)
        assert not check or result.returncode == 0, f"{words}: {result.stdout}{result.stderr}"
        return result


class Network:
    def __init__(self, directory):
        self.directory = directory
        self.hosts, self.processes = {}, {}
        self._channel, theirs = socket.socketpair()
        with theirs:
            holder = subprocess.Popen(["unshare", "-Urn", sys.executable, "-Sc", SOCKET_MAKER],
                                      stdin=theirs)
        # The router reaches every host whatever is cut: the test watches from there.
        self.router = Namespace(holder, ROUTER)
        self._socket().close()
        self.router.run("sh", "-ec", f"""ip link set lo up; ip address add {ROUTER}/32 dev lo
                        echo 1 > /proc/sys/net/ipv4/ip_forward; nft -f -""", input=RULES)

    def close(self):
        for process in self.processes.values():
            process.kill()
        for host in {*self.hosts.values(), self.router}:
            host.holder.kill()
            host.holder.communicate()
        self._channel.close()

    def add_host(self, name):
        holder = subprocess.Popen(self.router.command("unshare", "-n", "sh", "-c", "echo; exec cat"),
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        host = self.hosts[name] = Namespace(holder, f"10.0.1.{len(self.hosts) + 1}")
        self.router.run("ip", "-batch", "-", input=f"""
            link add name to-{name} up type veth peer name eth0 netns {holder.pid}
            route add {host.address} dev to-{name} src {ROUTER}\n""")
        host.run("ip", "-batch", "-", input=f"""
            link set lo up
            link set eth0 up
            address add {host.address} peer {ROUTER} dev eth0
            route add default via {ROUTER}\n""")
        return host

    def start(self, name, *words, host=None):
        process = Process(name, None, words, self.directory, host or self.hosts[name]).start()
        self.processes[name] = process
        return process

    def connect(self, name, port, timeout=5):
        return self.connect_to(self.hosts[name].address, port, timeout)

    def connect_to(self, address, port, timeout):
        made = self._socket()
        made.settimeout(timeout)
        try:
            made.connect((address, port))
        except OSError:
            made.close()
            raise
        return made

    def set_cuts(self, pairs):
        """Drops what the first host of each pair sends to the second, and nothing else."""
        script = "flush set ip faults cut\n" + "".join(
            f"add element ip faults cut {{ {self.hosts[a].address} . {self.hosts[b].address} }}\n"
            for a, b in pairs)
        self.router.run("nft", "-f", "-", input=script)

    def throttle(self, name, megabits):
        """Limits what reaches the host, behind a queue of 100 ms."""
        self.router.run("tc", "qdisc", "replace", "dev", f"to-{name}", "root", "tbf",
                        "rate", f"{megabits}mbit", "burst", "64k", "latency", "100ms")

    def cap(self, name, megabits):
        """Limits the host's link both ways, behind queues of about 30 ms."""
        for host, device in (self.router, f"to-{name}"), (self.hosts[name], "eth0"):
            host.run("tc", "qdisc", "replace", "dev", device, "root", "tbf",
                     "rate", f"{megabits}mbit", "burst", "64k", "latency", "20ms")

    def lose(self, name, percent):
        """Drops that share of the packets that the host sends, at random."""
        self.router.run("nft", "-f", "-", input=f"add rule ip faults forward ip saddr "
                        f"{self.hosts[name].address} numgen random mod 100 < {percent} drop\n")

    def count_bytes(self, port):
        """Returns a function that says how many bytes have since gone to or from that port."""
        self.router.run("nft", "-f", "-", input="".join(
            f"add rule ip faults forward tcp {end} {port} counter\n" for end in ("sport", "dport")))
        return lambda: sum(map(int, re.findall(
            rf"port {port} counter packets \d+ bytes (\d+)",
            self.router.run("nft", "list", "table", "ip", "faults").stdout)))

    def _socket(self):
        self._channel.send(b"?")
        return socket.socket(fileno=socket.recv_fds(self._channel, 1, 1)[1][0])


def one_way(senders, receivers):
    return {(a, b) for a, b in itertools.product(senders, receivers) if a != b}


def both_ways(side, other_side):
    return one_way(side, other_side) | one_way(other_side, side)
