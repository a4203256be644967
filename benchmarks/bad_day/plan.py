"""What every machine works out for itself from the same flags."""

import argparse
import dataclasses
import functools
import math
import socket
from typing import Any

from harness import SLOTS

from ..rig.generator import RECORD_BYTES, UNEVEN_VALUES, size

ZONES = "abc"
KINDS = ("stock", "plain", "gimbal")
# Kestrel's move of 20 GB is this many of its 60 servers' shares of the records.
MOVED_SHARES = 1.8
# Each system has ports of its own, so that the floor can run beside a loaded cluster.
PORT_OFFSETS = {"gimbal": 0, "redis": 300, "valkey": 300, "floor": 600}
# Within those: the servers' come first, and then the coordinator's, etcd's and iperf3's.
SERVER_PORTS = 260


def _setting(default: object, meaning: str) -> Any:
    return dataclasses.field(default=default, metadata={"help": meaning})


@dataclasses.dataclass(frozen=True)
class Server:
    name: str
    # From 0. The spare comes last.
    number: int
    host: str

    @property
    def zone(self) -> str:
        return ZONES[self.number % len(ZONES)]


@dataclasses.dataclass(frozen=True)
class Plan:
    hosts: str = _setting("", "with commas: the control machine, clients, servers, a spare server")
    clients: int = _setting(2, "machines that send traffic")
    system: str = _setting("gimbal", "or redis (8.4 on), valkey (9 on) or floor (no store)")
    threads: int = _setting(3, "of each server")
    memory: str = _setting("", "of each server, if not about three times its data")
    no_disk: bool = _setting(False, "keep the data only in memory")
    no_pin: bool = _setting(False, "let the generators sleep, which adds to every latency")
    server_flags: str = _setting("", "added to every server's")
    port: int = _setting(7000, "the first of 900 that it may use")
    records: int = _setting(30_000_000, "of 222 bytes")
    bidders: int = _setting(400, "independent clients, in all")
    kinds: str = _setting("stock,gimbal", "of client, or plain; their machines take them in turn")
    zoned: bool = _setting(False, "the clients' machines are in zones, and lost with them")
    no_causes: bool = _setting(False, "for a generator that has no --late")
    router: int = _setting(0, "a process whose namespace joins all hosts, and drops their packets")
    rate: int = _setting(0, "keys a second in all")
    zipf: float = _setting(0.99, "the skew of the keys")
    move_mb: int = _setting(0, f"of the move, if not {MOVED_SHARES} servers' shares")
    marked_reload: bool = _setting(False, "have the reload say that it is a batch job")
    unit: float = _setting(10.0, "seconds; an event lasts two to six of these")
    events: str = _setting("", "with commas, if not the whole day")

    @classmethod
    def define(cls, parser: argparse.ArgumentParser, but: tuple[str, ...] = ()) -> None:
        for field in dataclasses.fields(cls):
            how: dict = ({"action": "store_true"} if field.type is bool else
                         {"type": size if field.type is int else field.type})
            if field.name not in but:
                parser.add_argument(f"--{field.name.replace('_', '-')}", default=field.default,
                                    **how, **field.metadata)

    @classmethod
    def parse(cls, args: argparse.Namespace, **others: Any) -> "Plan":
        given = {**vars(args), **others}
        plan = cls(**{field.name: given[field.name] for field in dataclasses.fields(cls)})
        if plan.system not in PORT_OFFSETS:
            raise SystemExit(f"--system is one of {', '.join(PORT_OFFSETS)}")
        if plan.clients < 1 or len(plan.members) < 6 or len(plan.members) % len(ZONES):
            raise SystemExit("it takes a control machine, clients, 6, 9, 12... servers and a spare")
        if unknown := set(plan.kinds.split(",")) - set(KINDS):
            raise SystemExit(f"'{unknown.pop()}' is not a kind of client: {', '.join(KINDS)}")
        if plan.zoned and plan.clients % (len(ZONES) * len(plan.kinds.split(","))):
            raise SystemExit("--clients must give each of --kinds as many machines in every zone")
        return plan

    @property
    def flags(self) -> list[str]:
        return [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
                for name, value in dataclasses.asdict(self).items() if value is not False]

    @functools.cached_property
    def addresses(self) -> list[str]:
        """Numbers, since thousands of clients in a few processes would each look every name up."""
        return [socket.gethostbyname(host) for host in self.hosts.split(",") if host]

    @functools.cached_property
    def servers(self) -> list[Server]:
        hosts = self.addresses[1 + self.clients:]
        return [Server("spare" if at == len(hosts) - 1 else f"s{at + 1}", at, host)
                for at, host in enumerate(hosts)]

    @property
    def members(self) -> list[Server]:
        return self.servers[:-1]

    @property
    def spare(self) -> Server:
        return self.servers[-1]

    def kind_of(self, index: int) -> str:
        """Of the clients on that machine."""
        kinds = self.kinds.split(",") if self.system == "gimbal" else ["stock"]
        return kinds[(index - 1) // (len(ZONES) if self.zoned else 1) % len(kinds)]

    def zone_of(self, index: int) -> str | None:
        """Of that machine. The control machine is in none."""
        if index > self.clients:
            return self.servers[index - 1 - self.clients].zone
        return ZONES[(index - 1) % len(ZONES)] if index and self.zoned else None

    @property
    def server_port(self) -> int:
        return self.port + PORT_OFFSETS[self.system]

    @property
    def seeds(self) -> str:
        return ",".join(f"{server.host}:{self.server_port}" for server in self.members)

    @property
    def gateway_port(self) -> int | None:
        """Servers have gateways only where some clients use them."""
        is_used = self.system == "gimbal" and "plain" in self.kinds.split(",")
        return self.server_port + SERVER_PORTS - 1 if is_used else None

    @property
    def gateways(self) -> str:
        return self.gateways_in(None)

    def gateways_in(self, zone: str | None) -> str:
        return ",".join(f"{server.host}:{self.gateway_port}" for server in self.members
                        if zone in (None, server.zone))

    @property
    def moved_slots(self) -> tuple[int, int]:
        share = (self.move_mb * 1e6 / (self.records * RECORD_BYTES)
                 or MOVED_SHARES / len(self.members))
        return 0, math.ceil(min(share, 0.5) * SLOTS) - 1

    @property
    def record_flags(self) -> list[object]:
        return [*UNEVEN_VALUES, "--range", f"0-{SLOTS - 1},keys={self.records}"]

    @property
    def skew_flags(self) -> list[object]:
        """The moved slots get one server's share of the traffic at most, for the target's sake."""
        count = self.moved_slots[1] + 1
        others_only = max(0, 1 - SLOTS / count / len(self.members))
        return ["--zipf", self.zipf, "--hot", f"{count}-{SLOTS - 1}", "--hot-share", others_only]
