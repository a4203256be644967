"""Redis Cluster or Valkey, with one process for each server and their atomic slot migration.

Three servers in a row, one from each zone, are a primary and its replicas. There is no spare: the
last primary is the target of moves.
"""

import dataclasses
import shlex
import socket
from typing import Any

from harness import COPIES, SLOTS, Connection, Error

from ..rig.generator import RECORD_BYTES
from .machine import holds_by, sleep_until
from .plan import Server
from .system import System, await_start

# The default is 15 s. Gimbal promises to serve again within 2 s.
NODE_TIMEOUT_MS = 2000
# A migration cannot be slowed, so it begins just before the crash that it is to meet.
MOVE_LEAD_SECONDS = 0.1


@dataclasses.dataclass
class Node:
    id: str
    host: str
    flags: list[str]
    primary_id: str
    slots: list[tuple[int, int]]


class Redis(System):
    check_flags = ["--plain"]

    @property
    def move_target(self) -> Server:
        return self._first_primary(self.plan.members[-1])

    def _first_primary(self, server: Server) -> Server:
        """Of that server's group. The zones take turns."""
        group = server.number // COPIES
        return self.plan.members[COPIES * group + group % COPIES]

    def _call(self, host: str, *words: object) -> Any:
        port = self.plan.server_port
        with Connection(port, socket.create_connection((host, port), 1)) as connection:
            reply = connection.call(*words)
        if isinstance(reply, Error):
            raise OSError(reply)
        return reply

    def _nodes(self) -> list[Node]:
        """As a server sees them that the day never stops."""
        lines = self._call(self.plan.members[1].host, "CLUSTER", "NODES").splitlines()
        return [Node(name, address.split(":")[0], flags.split(","), primary,
                     [(int(each.split("-")[0]), int(each.split("-")[-1])) for each in rest[4:]])
                for name, address, flags, primary, *rest in map(str.split, lines)]

    def _primary(self, server: Server) -> Node:
        """The present one of that server's group."""
        nodes = self._nodes()
        own = next(node for node in nodes if node.host == server.host)
        return next((node for node in nodes if node.id == own.primary_id), own)

    def start_server(self, server: Server) -> None:
        folder = self.machine.scratch / "data"
        folder.mkdir(exist_ok=True)
        settings = {
            "port": self.plan.server_port, "cluster-port": self.plan.server_port + 1, "dir": folder,
            "protected-mode": "no", "save": "", "appendonly": "no" if self.plan.no_disk else "yes",
            "cluster-enabled": "yes", "cluster-announce-ip": server.host,
            "cluster-node-timeout": NODE_TIMEOUT_MS, "cluster-require-full-coverage": "no",
            "cluster-allow-replica-migration": "no", "cluster-replica-validity-factor": 0,
            "repl-diskless-sync-delay": 0, "client-output-buffer-limit": "replica 0 0 0",
            "io-threads": self.plan.threads}
        flags = (word for name, value in settings.items() for word in (f"--{name}", value))
        self.machine.launch("server", f"{self.plan.system}-server", *flags,
                            *shlex.split(self.plan.server_flags))

    def form(self) -> None:
        super().form()
        if self.machine.is_control:
            await_start(self.is_replicated, "the replicas")
        elif self.machine.server and self.machine.server != self.plan.spare:
            self._join(self.machine.server)

    def _join(self, server: Server) -> None:
        members, port = self.plan.members, self.plan.server_port
        primary = self._first_primary(server)
        for other in members:
            await_start(lambda: self._call(other.host, "PING") and self._call(
                server.host, "CLUSTER", "MEET", other.host, port, port + 1), other.name)
        if server == primary:
            first, end = ((server.number // COPIES + step) * COPIES * SLOTS // len(members)
                          for step in (0, 1))
            self._call(server.host, "CLUSTER", "ADDSLOTSRANGE", first, end - 1)
        else:
            name = self._call(primary.host, "CLUSTER", "MYID")
            await_start(lambda: self._call(server.host, "CLUSTER", "REPLICATE", name), "a primary")
        await_start(lambda: f"slots_ok:{SLOTS}" in self._call(server.host, "CLUSTER", "INFO")
                    and self.is_serving(server), "the cluster to agree")

    def hand_over(self, deadline: float) -> None:
        def is_replica() -> bool:
            return self._call(self.machine.address, "ROLE")[0] != "master"

        if not is_replica():
            own = self._call(self.machine.address, "CLUSTER", "MYID")
            heirs = [node.host for node in self._nodes() if node.primary_id == own]
            self._call(heirs[0], "CLUSTER", "FAILOVER")
            holds_by(deadline, is_replica)

    def is_serving(self, server: Server) -> bool:
        return ("master_link_status:down" not in self._call(server.host, "INFO", "replication")
                and "cluster_state:ok" in self._call(server.host, "CLUSTER", "INFO"))

    def is_replicated(self) -> bool:
        return self.condition()[0]

    def condition(self) -> tuple[bool, list[str]]:
        nodes = self._nodes()
        failed = {node.host for node in nodes if {"fail", "fail?"} & set(node.flags)}
        whole = not failed and len(nodes) == len(self.plan.members) and all(
            self._call(node.host, "INFO", "replication").count("state=online") == COPIES - 1
            for node in nodes if "master" in node.flags)
        return whole, [server.name for server in self.plan.members if server.host in failed]

    def _start_move(self, source: Server, target: Server) -> Node:
        giver, taker, slots = self._primary(source), self._primary(target), self.plan.moved_slots
        if self.plan.system == "valkey":
            self._call(giver.host, "CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", *slots,
                       "NODE", taker.id)
        else:
            self._call(taker.host, "CLUSTER", "MIGRATION", "IMPORT", *slots)
        return taker

    def _move(self, source: Server, target: Server, deadline: float) -> float:
        taker, last = self._start_move(source, target), self.plan.moved_slots[1]
        arrived = holds_by(deadline, lambda: any(
            node.id == taker.id and low <= last <= high
            for node in self._nodes() for low, high in node.slots))
        return arrived * self.plan.records * RECORD_BYTES * (last + 1) / SLOTS

    def move(self, deadline: float) -> float:
        return self._move(self.plan.members[0], self.move_target, deadline)

    def drain(self, deadline: float) -> float:
        return self._move(self.move_target, self.plan.members[0], deadline)

    def be_moving_at(self, moment: float) -> None:
        sleep_until(moment - MOVE_LEAD_SECONDS)
        self._start_move(self.plan.members[0], self.move_target)
