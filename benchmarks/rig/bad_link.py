"""Delays, loses or caps the packets that some loopback ports send.

It stands in for netem, which many kernels lack. The packets are routed through a TUN device, so the process needs a
network namespace of its own: see enter_private_network().
"""

import collections
import contextlib
import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import threading
import time

DEVICE = "bad0"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
PACKET_BYTES_MAX = 65535
# A capped link drops what would wait longer.
QUEUE_SECONDS_MAX = 0.1


def _ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def enter_private_network():
    """Starts this program again in new user and network namespaces, unless it is in them already."""
    if "GIMBAL_PRIVATE_NETWORK" not in os.environ:
        environment = {**os.environ, "GIMBAL_PRIVATE_NETWORK": "1", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
        os.execvpe("unshare", ["unshare", "-Urn", *sys.orig_argv], environment)
    # The rule for local addresses comes first by default, and a bad link's must come before it.
    _ip("link set lo up", "rule add preference 2 lookup local", "rule delete preference 0")


def _relay(device, over, delay, loss, bits_per_second):
    held, link_free_at = collections.deque(), 0
    while held or not over.is_set():
        wait = max(0, held[0][0] - time.monotonic()) if held else 0.05
        if select.select([device], [], [], wait)[0]:
            packet, now = device.read(PACKET_BYTES_MAX), time.monotonic()
            if random.random() >= loss and link_free_at < now + QUEUE_SECONDS_MAX:
                link_free_at = max(link_free_at, now) + 8 * len(packet) / bits_per_second
                held.append((link_free_at + delay, packet))
        while held and held[0][0] <= time.monotonic():
            device.write(held.popleft()[1])


@contextlib.contextmanager
def bad_link(first_port, last_port, delay=0, loss=0, bits_per_second=float("inf")):
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), IFF_TUN | IFF_NO_PI))
        for setting in ("route_localnet", "accept_local"):
            with open(f"/proc/sys/net/ipv4/conf/{DEVICE}/{setting}", "w") as file:
                file.write("1")
        over = threading.Event()
        relay = threading.Thread(target=_relay, args=(device, over, delay, loss, bits_per_second))
        relay.start()
        try:
            _ip(f"link set {DEVICE} up mtu {PACKET_BYTES_MAX}", f"route add default dev {DEVICE} table 7",
                f"rule add preference 1 iif lo sport {first_port}-{last_port} lookup 7")
            yield
            _ip("rule delete preference 1")
        finally:
            over.set()
            relay.join()
