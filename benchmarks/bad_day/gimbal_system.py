"""Gimbal, with one coordinator and one member of etcd on the control machine."""

import shlex
import time

from harness import COPIES, GIMBAL

from ..rig.api import Api, finish_command
from ..rig.generator import RECORD_BYTES
from ..rig.gimbal import budget_for
from .machine import Machine, holds_by, sleep_until
from .plan import SERVER_PORTS, Server
from .system import System, await_start

# Two zones must have room for what three held.
ROOM_FOR_A_ZONE = 1.5


class Gimbal(System):
    check_flags = []

    def __init__(self, machine: Machine) -> None:
        super().__init__(machine)
        self._control_port = self.plan.server_port + SERVER_PORTS
        self._at = f"{self.plan.addresses[0]}:{self._control_port}"
        self.api = Api(["--at", self._at])

    def _listen_flags(self, port: int) -> list[object]:
        return ["--host", self.machine.address, "--bind", "0.0.0.0", "--port", port, "--insecure"]

    def start_server(self, server: Server) -> None:
        plan = self.plan
        held = COPIES * plan.records * RECORD_BYTES / len(plan.members)
        self.machine.launch(
            "server", GIMBAL, "server", "--name", server.name, "--zone", server.zone,
            *self._listen_flags(plan.server_port), "--coordinators", self._at,
            "--threads", plan.threads,
            "--memory", plan.memory or budget_for(held * ROOM_FOR_A_ZONE),
            *([] if plan.no_disk else ["--data-dir", self.machine.scratch / "data"]),
            *(["--gateway-port", plan.gateway_port] if plan.gateway_port else []),
            *shlex.split(plan.server_flags))

    def form(self) -> None:
        super().form()
        if self.machine.server == self.plan.spare:
            await_start(lambda: self.api.tablets() and not self.api.call("status")["balancer"],
                        "the first layout")
            self.start_server(self.plan.spare)
        if self.machine.is_control:
            self._start_control()
            finish_command(self.api.start_command("init", f"--servers={len(self.plan.members)}"))
            self.api.call("balancer", {"on": False})
            # So that repairs and the balancer leave it empty until the move.
            await_start(lambda: self.api.call("drain", {"server": "spare"}), "the spare")

    def _start_control(self) -> None:
        etcd, peer = (f"http://127.0.0.1:{self._control_port + offset}" for offset in (10, 11))
        self.machine.launch(
            "etcd", "etcd", "--data-dir", self.machine.scratch / "data",
            "--listen-client-urls", etcd, "--advertise-client-urls", etcd,
            "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer,
            "--initial-cluster", f"default={peer}")
        self.machine.launch("coordinator", GIMBAL, "coordinator", "--name", "c1", "--grace-ms", 3000, "--etcd", etcd,
                            *self._listen_flags(self._control_port))
        await_start(lambda: self.api.call("status"), "the coordinator")

    def begin_event(self) -> None:
        self.api.call("balancer", {"on": True})

    def http_address(self, server: Server) -> str:
        return f"{server.host}:{self.plan.server_port + 2 * self.plan.threads}"

    def is_serving(self, server: Server) -> bool:
        return self.api.fetch(self.http_address(server), "/readyz")[0].status == 200

    def is_replicated(self) -> bool:
        return self.api.call("status")["replicated"]

    def has_lost_copies(self) -> bool:
        """A tablet that moves may not count as replicated, but its donor still has a copy."""
        return any(tablet["state"] not in ("ok", "moving") for tablet in self.api.tablets())

    def condition(self) -> tuple[bool, list[str]]:
        status = self.api.call("status")
        return (all(tablet["state"] == "ok" for tablet in status["tablets"]),
                [each["name"] for each in status["servers"] if each["state"] == "down"])

    def _start_move(self, slots: tuple[int, int], **fields: int) -> str:
        self.api.call("drain", {"server": "spare", "cancel": True})
        return f"moves/{self.api.call('moves', {'slots': slots, 'to': 'spare', **fields})['id']}"

    def move(self, deadline: float) -> float:
        # It would fill the spare by itself meanwhile. The next event turns it on again.
        self.api.call("balancer", {"on": False})
        path = self._start_move(self.plan.moved_slots)
        holds_by(deadline, lambda: self.api.call(path)["state"] != "running")
        move = self.api.call(path)
        if move["state"] not in ("running", "done"):
            raise OSError(f"the move was {move['state']}: {move['why']}")
        return move["bytes"]

    def drain(self, deadline: float) -> float:
        def on_spare() -> list[int]:
            return [each["bytes"] for each in self.api.tablets()
                    if "spare" in (each["owner"], *each["backups"], *each["donors"])]

        held = sum(on_spare())
        self.api.call("drain", {"server": "spare"})
        holds_by(deadline, lambda: not on_spare())
        return held - sum(on_spare())

    def be_moving_at(self, moment: float) -> None:
        owned = [each for each in self.api.tablets() if each["owner"] == self.plan.members[0].name
                 and each["state"] == "ok" and "spare" not in each["backups"]]
        if not owned:
            raise OSError("the first server has no tablet to move")
        tablet = max(owned, key=lambda each: each["bytes"])
        seconds = 3 * max(moment - time.time(), 1)
        path = self._start_move(tablet["slots"], max_rate=int(tablet["bytes"] / seconds) + 1)
        sleep_until(moment - 0.05)
        move = self.api.call(path)
        self.machine.note(f"the move was {move['state']}, at {move['bytes'] / 1e6:.0f} MB "
                          f"of {tablet['bytes'] / 1e6:.0f}")
