"""A Gimbal cluster with a host for each process."""

import http.client
import json
import shutil

from harness import GIMBAL, Connection, Error, wait_until

from .faults import Faults
from .load import Load

PORT = 7000
THREADS = 2
ETCD_PORT = 2379


class Cluster:
    def __init__(self, network, servers=6, coordinators=2, etcds=3, memory="512M"):
        self.network, self.faults = network, Faults(network)
        self.servers, self.coordinators, self.etcds = (
            [f"{letter}{n + 1}" for n in range(count)]
            for letter, count in (("s", servers), ("c", coordinators), ("e", etcds)))
        self.nodes = self.servers + self.coordinators + self.etcds
        # Partitions leave "near" with the majority and "far" on the wrong side.
        self.clients = ["near", "far"]
        for name in self.nodes + self.clients:
            network.add_host(name)
        self._at = self._list("{}:7400", self.coordinators)
        for name in self.etcds:
            self._start_etcd(name)
        for name in self.coordinators:
            self._start(name, "coordinator", "--port", 7400,
                        "--etcd", self._list("http://{}:2379", self.etcds))
        for name in self.servers:
            self._start(name, "server", "--port", PORT, "--coordinators", self._at, "--threads", THREADS,
                        "--memory", memory, "--data-dir", network.directory / name)
        self.admin("init", "--servers", servers)
        self.admin("balancer", "off")
        self.wait_healthy()

    def admin(self, *words, **options):
        return self.network.router.run(*self.admin_command(*words), **options)

    def admin_command(self, *words):
        return [GIMBAL, *words, "--at", self._at, "--json"]

    def status(self):
        """None while no coordinator answers."""
        result = self.admin("status", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def wait_status(self, condition, what):
        status = None

        def satisfied():
            nonlocal status
            self.assert_nothing_died()
            status = self.status()
            return status and condition(status)

        try:
            wait_until(satisfied, what)
        except AssertionError:
            print("last status:", json.dumps(status))
            raise
        return status

    def wait_healthy(self, up=None):
        """Until every tablet has three copies, no lineage is left, and `up` (or all) are up."""
        wanted = set(self.servers if up is None else up)
        return self.wait_status(
            lambda status: status["healthy"] and servers_up(status) >= wanted and all(
                tablet["state"] == "ok" and not tablet["donors"] for tablet in status["tablets"]),
            "a healthy cluster")

    def wait_admitted(self):
        """Until the map has each server's present incarnation. Before that, `status` may still
        call the cluster healthy on the strength of one that has been killed."""
        wait_until(lambda: all(map(self._is_serving, self.servers)), "every server to be admitted")

    def _is_serving(self, name):
        try:
            with self.network.connect(name, PORT + 2 * THREADS) as connection:
                connection.sendall(f"GET /servingz HTTP/1.0\r\nHost: {self.network.hosts[name].address}\r\n\r\n".encode())
                return b" 200 " in connection.recv(64)
        except OSError:
            return False

    def etcd_leader(self):
        return wait_until(lambda: next(filter(self._leads_etcd, self.etcds), None), "an etcd leader")

    def load(self, *flags, clients=None, **options):
        return Load(self.faults, self._list(f"{{}}:{PORT}", self.servers), clients or self.clients,
                    *flags, **options)

    def wipe(self, name):
        self.network.processes[name].popen.wait(60)
        shutil.rmtree(self.network.directory / name, ignore_errors=True)

    def swap_disk(self, server):
        """Gives a stopped server the disk that it had when this was last called, or an empty one."""
        self.network.processes[server].popen.wait(60)
        disk, older, spare = (self.network.directory / f"{server}{end}" for end in ("", "-1", "-2"))
        for source, destination in ((disk, spare), (older, disk), (spare, older)):
            source.mkdir(exist_ok=True)
            source.rename(destination)

    def call_all(self, commands, first=None):
        """Sends each command to its key's owner, following redirects."""
        names = {host.address: name for name, host in self.network.hosts.items()}
        first = first or next(s for s in self.servers if not self.faults.is_stopped(s))
        replies, pending = [None] * len(commands), {(first, PORT): range(len(commands))}
        while pending:
            (name, port), indexes = pending.popitem()
            with Connection(port, self.network.connect(name, port)) as connection:
                answers = connection.pipeline([commands[i] for i in indexes])
            for index, reply in zip(indexes, answers):
                replies[index] = reply
                if isinstance(reply, Error) and reply.code == "MOVED":
                    address, port = reply.split()[-1].split(":")
                    pending.setdefault((names[address], int(port)), []).append(index)
        return replies

    def assert_nothing_died(self):
        for name in self.nodes:
            process = self.network.processes[name]
            assert not process.died(), (f"{name} ended by itself with {process.popen.returncode}:\n"
                                        + process.log.read_text()[-2000:])

    def _list(self, form, names):
        return ",".join(form.format(self.network.hosts[name].address) for name in names)

    def _start(self, name, role, *flags):
        self.network.start(name, GIMBAL, role, "--name", name, "--insecure",
                           "--host", self.network.hosts[name].address, *flags)

    def _start_etcd(self, name):
        client, peer = (self._list(f"http://{{}}:{port}", [name]) for port in (ETCD_PORT, 2380))
        members = ",".join(self._list(f"{other}=http://{{}}:2380", [other]) for other in self.etcds)
        self.network.start(name, "etcd", "--name", name, "--data-dir", self.network.directory / name,
                           "--listen-client-urls", client, "--advertise-client-urls", client,
                           "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer,
                           "--initial-cluster", members, "--pre-vote",
                           "--heartbeat-interval", 30, "--election-timeout", 300)

    def _leads_etcd(self, name):
        connection = http.client.HTTPConnection(self.network.hosts[name].address, ETCD_PORT)
        try:
            connection.sock = self.network.connect(name, ETCD_PORT, timeout=1)
            connection.request("POST", "/v3/maintenance/status", "{}")
            status = json.load(connection.getresponse())
            return "leader" in status and status["leader"] == status["header"]["member_id"]
        except OSError:
            return False
        finally:
            connection.close()


def servers_up(status):
    return {server["name"] for server in status["servers"] if server["state"] == "up"}


def tablet_at(status, slot):
    return next(t for t in status["tablets"] if t["slots"][0] <= slot <= t["slots"][1])


def epochs(status):
    return {tuple(tablet["slots"]): tablet["epoch"] for tablet in status["tablets"]}
