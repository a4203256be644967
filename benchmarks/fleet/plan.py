"""What every machine can work out for itself from the flags and from the cluster's status."""

import json
import math
import socket
import time
import urllib.error
import urllib.request
from dataclasses import dataclass

SLOTS = 16384
RECORD_BYTES = 222
# Values differ in size, as real ones do. A value of the same size is overwritten in place, and leaves no garbage.
VALUE_BYTES = "180-220"
AUCTION_KEYS = 40
WRITE_SHARE = 1 / 9
# The region that wakes has keys of its own in these slots, and then this much traffic beside the rest's 1.
REGION_SLOTS = (SLOTS - SLOTS // 16, SLOTS - 1)
REGION_SHARE = 0.3


def span(slots):
    return f"{slots[0]}-{slots[1]}"


def repeated(flag, ranges):
    return [word for slots in ranges for word in (flag, span(slots))]


def address_of(host):
    """Clients are given numbers, since thousands of them in a few processes would each look every name up."""
    return socket.gethostbyname(host)


def sleep_until(moment):
    time.sleep(max(moment - time.time(), 0))


def read_metrics(address):
    """The samples at a /metrics page, by their names with any labels."""
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=3) as page:
        lines = page.read().decode().splitlines()
    return {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if line[:1] == "g")}


@dataclass(frozen=True)
class Server:
    name: str
    host: str
    port: int

    @property
    def address(self):
        return f"{self.host}:{self.port}"


class Plan:
    """The flags are its attributes too."""

    def __init__(self, args):
        vars(self).update(vars(args))
        self.name = args.name or args.phase
        ports = 2 * args.threads + 2
        first = args.port + 100
        places = [(host, first + ports * i) for host in args.servers for i in range(args.per_host)]
        self.members = [Server(f"s{number}", *place) for number, place in enumerate(places, 1)]
        self.newcomer = Server("spare", args.spare, first)
        self.api = f"{args.coordinator}:{args.port}"
        self.etcd_port, self.stream_port, self.floor_port = args.port + 10, args.port + 20, args.port + 30

    def servers_here(self):
        return [server for server in [*self.members, self.newcomer] if server.host == self.me]

    def listen_address(self):
        """Loopback addresses stand for separate machines in a rehearsal on one."""
        return self.me if self.me.startswith("127.") else "0.0.0.0"

    def ask(self, path, body=None):
        request = urllib.request.Request(f"http://{self.api}/v1/{path}", None if body is None else json.dumps(body).encode(),
                                         {"Content-Type": "application/json"})
        for attempts_left in reversed(range(5 if body is None else 1)):
            try:
                with urllib.request.urlopen(request, timeout=10) as answer:
                    return json.load(answer)
            except OSError as error:
                if not attempts_left:
                    if isinstance(error, urllib.error.HTTPError):
                        raise SystemExit(f"{path}: {error.read().decode().strip()}") from error
                    raise
                time.sleep(1)

    def region_records(self):
        return self.records // 1000

    def key_flags(self, region=None):
        """With `region`, which has the settings of its range, the region's keys are included."""
        flags = ["--value-size", VALUE_BYTES, "--range", f"0-{SLOTS - 1},keys={self.records}"]
        return flags + ["--range", f"{span(REGION_SLOTS)},keys={self.region_records()},{region}"] if region else flags

    def slots_holding(self, size):
        return math.ceil(size / (self.records * RECORD_BYTES) * SLOTS)

    def move_slots(self):
        return self.move_from, self.move_from + self.slots_holding(self.move_bytes) - 1

    def skew_flags(self):
        """Uneven keys, with the traffic of the slots that move held to --move-shares."""
        first, last = self.move_slots()
        shares = (last - first + 1) / SLOTS * len(self.members)
        others = [slots for slots in [(0, first - 1), (last + 1, SLOTS - 1)] if slots[0] <= slots[1]]
        return ["--zipf", self.zipf, *repeated("--hot", others), "--hot-share", max(1 - self.move_shares / shares, 0)]


def owned_slots(status, names):
    return [tuple(tablet["slots"]) for tablet in status["tablets"] if tablet["owner"] in names]


def seeds(status):
    return ",".join(server["address"] for server in status["servers"] if server["state"] == "up")
