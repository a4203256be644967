"""etcd, coordinators and servers, as separate processes on free ports."""

import json
import urllib.request

from .ports import PortBlock
from .process import GIMBAL, PATIENCE, Process, run_gimbal, wait_until
from .resp import SLOTS, Client, Connection

COPIES = 3


def members(tablet):
    return [tablet["owner"], *tablet["backups"]]


class Cluster:
    """Processes are found by name: cluster["s1"], cluster["c1"], cluster["etcd1"]."""

    def __init__(self, folder, threads=1, memory="256M", disks=True, port_count=100):
        self.folder, self.threads, self.memory, self.disks = folder, threads, memory, disks
        self.ports = PortBlock(port_count)
        self.etcd, self.coordinators, self.servers, self.proxies, self.watchers = [], [], [], [], []
        self._to_close = []

    def start(self, servers=5, coordinators=1, etcd=1, init=True):
        self.add_etcd(etcd)
        for _ in range(coordinators):
            self.add_coordinator()
        for _ in range(servers):
            self.add_server()
        if init:
            self.init()

    def init(self, balancer=False):
        """The balancer is left off, so that data stays where a test puts it."""
        self.admin("init", "--servers", len(self.servers))
        if not balancer:
            self.admin("balancer", "off")

    def add_etcd(self, members):
        ports = {f"etcd{i + 1}": self.ports.take(2) for i in range(members)}
        peers = {name: f"http://127.0.0.1:{port + 1}" for name, port in ports.items()}
        for name, port in ports.items():
            url = f"http://127.0.0.1:{port}"
            self._add(self.etcd, name, port, [
                "etcd", "--name", name, "--data-dir", self.folder / name,
                "--listen-client-urls", url, "--advertise-client-urls", url,
                "--listen-peer-urls", peers[name], "--initial-advertise-peer-urls", peers[name],
                "--initial-cluster", ",".join(f"{n}={u}" for n, u in peers.items()),
                "--heartbeat-interval", 30, "--election-timeout", 300,
            ])

    def add_coordinator(self):
        name, port = f"c{len(self.coordinators) + 1}", self.ports.take(2)
        etcd = ",".join(f"http://{member.address}" for member in self.etcd)
        command = [GIMBAL, "coordinator", "--name", name, "--port", port, "--etcd", etcd]
        return self._add(self.coordinators, name, port, command)

    def add_server(self, *flags, memory=None):
        name, port = f"s{len(self.servers) + 1}", self.ports.take(2 * self.threads + 2)
        return self._add(self.servers, name, port, [
            GIMBAL, "server", "--name", name, "--port", port, "--coordinators", self.at,
            "--threads", self.threads, "--memory", memory or self.memory,
            *(["--data-dir", self.folder / name] if self.disks else []), *flags,
        ])

    def add_proxy(self, *flags, seeds=None):
        """Returns when it listens."""
        name, port = f"p{len(self.proxies) + 1}", self.ports.take(2)
        servers = ",".join(server.address for server in seeds or self.servers)
        proxy = self._add(self.proxies, name, port, [GIMBAL, "proxy", "--servers", servers, "--port", port, *flags])
        wait_until(lambda: "map" in proxy.log() or not proxy.running(), "the proxy to start")
        return proxy

    def add_watcher(self, program, *flags):
        """Prometheus, or one of its exporters."""
        port = self.ports.take(1)
        command = [program, f"--web.listen-address=127.0.0.1:{port}", *flags]
        self.watchers.append(Process(program, port, command, self.folder).start())
        return self.watchers[-1]

    def http_port(self, server):
        return self[server].port + 2 * self.threads

    def _add(self, group, name, port, command):
        group.append(Process(name, port, command, self.folder).start())
        return group[-1]

    @property
    def processes(self):
        return self.proxies + self.servers + self.coordinators + self.etcd + self.watchers

    def __getitem__(self, name):
        return next(process for process in self.processes if process.name == name)

    @property
    def at(self):
        return ",".join(coordinator.address for coordinator in self.coordinators)

    @property
    def admin_flags(self):
        return ["--at", self.at]

    @property
    def client_flags(self):
        return []

    def gimbal(self, *args):
        """Runs an admin command, which may fail."""
        return run_gimbal(*args, *self.admin_flags)

    def admin(self, *args):
        """Runs an admin command that must succeed, and returns its JSON."""
        result = self.gimbal(*args, "--json")
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def load_small_records(self, count):
        """Over all slots, and far quicker than a client in Python."""
        result = run_gimbal("bench", "--servers", self["s1"].address, "--load", "--duration", 0,
                            "--keys", count, "--value-size", 32)
        assert result.returncode == 0, result.stderr

    def http(self, path, coordinator="c1"):
        """GETs JSON from the admin API, following a standby's redirect."""
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{self[coordinator].address}{path}", timeout=PATIENCE) as response:
            return json.load(response)

    def status(self):
        return self.wait_for(lambda status: True, "a coordinator to answer")

    def wait_for(self, condition, what):
        """Returns the first status for which the condition holds."""
        def check():
            result = self.gimbal("status", "--json")
            status = json.loads(result.stdout) if result.returncode == 0 else None
            return status if status and condition(status) else None
        return wait_until(check, what)

    def wait_settled(self):
        """Until every tablet is complete, and nothing is moving."""
        return self.wait_for(
            lambda status: status["healthy"] and all(t["state"] == "ok" for t in status["tablets"]),
            "the cluster to settle")

    def server_status(self, name):
        return next(server for server in self.status()["servers"] if server["name"] == name)

    def tablets(self, first, last):
        """Those that overlap the range."""
        return [t for t in self.status()["tablets"] if t["slots"][0] <= last and first <= t["slots"][1]]

    def tablet(self, slot):
        return self.tablets(slot, slot)[0]

    def outsiders(self, tablet):
        """The names of the servers that hold no copy of it."""
        holders = {tablet["owner"], *tablet["backups"], *tablet["donors"]}
        return [server.name for server in self.servers if server.name not in holders]

    def assert_copies_identical(self, first=0, last=SLOTS - 1):
        """Each slot has the same complete copy on its three members, and on no other server."""
        self.wait_settled()
        wait_until(lambda: not self._slots_that_differ(first, last), "identical copies")

    def _slots_that_differ(self, first, last):
        digests = {slot: {} for slot in range(first, last + 1)}
        for server in filter(Process.running, self.servers):
            for shard in range(self.threads):
                with Connection(server.port + shard) as connection:
                    for slot, digest in enumerate(connection.call("GIMBAL", "DIGEST", first, last), first):
                        if digest:
                            digests[slot][server.name] = digest
        members = {slot: {tablet["owner"], *tablet["backups"]}
                   for tablet in self.tablets(first, last)
                   for slot in range(tablet["slots"][0], tablet["slots"][1] + 1)}
        return [slot for slot, copies in digests.items()
                if set(copies) != members[slot] or len(copies) != COPIES or len(set(copies.values())) != 1]

    def client(self, server="s1"):
        self._to_close.append(Client(self[server].port))
        return self._to_close[-1]

    def connect(self, server, shard=0):
        self._to_close.append(Connection(self[server].port + shard))
        return self._to_close[-1]

    def stop(self):
        """Fails if a process has ended by itself."""
        crashed = [process for process in self.processes if process.crashed()]
        for process in self.processes:
            process.kill()
        for client in self._to_close:
            client.close()
        self.ports.release()
        assert not crashed, "\n".join(f"{p.name} crashed:\n{p.log()[-4000:]}" for p in crashed)
