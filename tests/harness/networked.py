"""A cluster with a host for each process, on a network that can be cut and slowed."""

import collections

from .cluster import Cluster
from .faults import Faults
from .network import Network
from .process import PATIENCE
from .recorders import Load
from .resp import Connection, Error

# The first port of the first server on each host.
PORT = 7000
FIRST_PORTS = {"s": PORT, "c": 7400, "e": 2379, "p": 6379}


class NetworkedCluster(Cluster):
    """`network` shapes the links. `faults` does harm by name, and keeps a record for `load`."""

    def __init__(self, folder, *args):
        super().__init__(folder, *args)
        self.network = Network(folder)
        self.faults = Faults(self.network)
        self.admin_host = self.network.router
        self._machines, self._ports_taken = {}, collections.Counter()
        # Partitions leave "near" with the majority and "far" on the wrong side.
        self.clients = ["near", "far"]
        for name in self.clients:
            self.network.add_host(name)

    def init(self, balancer=False):
        super().init(balancer)
        self.wait_healthy()

    @property
    def server_names(self):
        return [process.name for process in self.servers]

    @property
    def coordinator_names(self):
        return [process.name for process in self.coordinators]

    @property
    def etcd_names(self):
        return [process.name for process in self.etcd]

    @property
    def nodes(self):
        return self.server_names + self.coordinator_names + self.etcd_names

    def wait_for(self, condition, what):
        """Fails as soon as a process has crashed, before a later fault can hide that."""
        return super().wait_for(lambda status: self.assert_nothing_crashed() or condition(status),
                                what)

    def load(self, *flags, clients=None, **options):
        """Starts `gimbal check` on the clients' hosts."""
        seeds = ",".join(server.address for server in self.servers)
        return Load(self.faults, seeds, clients or self.clients, *flags, **options)

    def call_all(self, commands, first=None):
        """Sends each command to its key's owner, by new connections and with no map."""
        first = self[first or next(s for s in self.server_names if not self.faults.is_stopped(s))]
        replies = [None] * len(commands)
        pending = {(first.host.address, first.port): range(len(commands))}
        while pending:
            address, indexes = pending.popitem()
            with Connection(address[1], self.open_socket(address, timeout=5)) as connection:
                answers = connection.pipeline([commands[i] for i in indexes])
            for index, reply in zip(indexes, answers):
                replies[index] = reply
                if isinstance(reply, Error) and reply.code == "MOVED":
                    host, port = reply.split()[-1].split(":")
                    pending.setdefault((host, int(port)), []).append(index)
        return replies

    def open_socket(self, address, timeout=PATIENCE):
        return self.network.connect_to(*address, timeout)

    def stop(self):
        try:
            super().stop()
        finally:
            self.network.close()

    def _place(self, name, port_count, machine=None):
        if (machine or name) not in self._machines:
            self._machines[machine or name] = self.network.add_host(name)
        host = self.network.hosts[name] = self._machines[machine or name]
        self._ports_taken[host] += port_count
        return host, FIRST_PORTS[name[0]] + self._ports_taken[host] - port_count

    def _listen_flags(self, host, port):
        return [*super()._listen_flags(host, port), "--insecure"]

    def _add(self, group, name, *args):
        self.network.processes[name] = super()._add(group, name, *args)
        return self.network.processes[name]
