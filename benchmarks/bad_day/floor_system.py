"""Servers with no store: what the machines and the network cost by themselves."""

from ..rig.generator import GENERATOR
from .plan import Server
from .system import System


class Floor(System):
    def start_server(self, server: Server) -> None:
        plan = self.plan
        self.machine.launch("server", GENERATOR, "bench", "floor", "--host", server.host,
                            "--port", plan.server_port, "--threads", plan.threads,
                            "--hosts", ",".join(each.host for each in plan.members))
