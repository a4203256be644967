"""etcd, coordinators and servers, as separate processes on free ports."""

import contextlib
import http.client
import json
import shutil
import socket
import subprocess
import urllib.parse

from .ports import PortBlock
from .process import GIMBAL, PATIENCE, Host, Process, wait_until
from .resp import SLOTS, Client, Connection, key_in

COPIES = 3


def members(tablet):
    return [tablet["owner"], *tablet["backups"]]


def servers_up(status):
    return {server["name"] for server in status["servers"] if server["state"] == "up"}


def tablet_at(status, slot):
    return next(t for t in status["tablets"] if t["slots"][0] <= slot <= t["slots"][1])


def epochs(status):
    return {tuple(tablet["slots"]): tablet["epoch"] for tablet in status["tablets"]}


class Cluster:
    """Processes are found by name: cluster["s1"], cluster["c1"], cluster["etcd1"]."""

    def __init__(self, folder, threads=1, memory="256M", disks=True, port_count=100):
        self.folder, self.threads, self.memory, self.disks = folder, threads, memory, disks
        self.ports = PortBlock(port_count)
        self.etcd, self.coordinators, self.servers, self.proxies, self.watchers = [], [], [], [], []
        # For processes that are added from now on, and for admin commands.
        self.program, self.environment, self.gateways = GIMBAL, {}, False
        self.admin_host = Host()
        self._to_close = []

    def start(self, servers=5, coordinators=1, etcd=1, init=True, machines=None,
              server_flags=(), coordinator_flags=(), etcd_flags=(), program=None, environment=(), gateways=False):
        """The servers are dealt out over `machines` in turn. With `gateways`, each has one."""
        self.gateways |= gateways
        self.program = program or self.program
        self.environment.update(environment)
        self.add_etcd(etcd, *etcd_flags)
        for _ in range(coordinators):
            self.add_coordinator(*coordinator_flags)
        for index in range(servers):
            self.add_server(*server_flags, **({"machine": 1 + index % machines} if machines else {}))
        if init:
            self.init()

    def init(self, balancer=False):
        """The balancer is left off, so that data stays where a test puts it."""
        def count_repairs():
            return sum(coordinator.log().count(" repair: ") for coordinator in self.coordinators)

        repairs = count_repairs()
        self.admin("init", "--servers", len(self.servers))
        if not balancer:
            self.admin("balancer", "off")
        # Under TSan a server may take so long over its first tablets that it loses them, and gets them back.
        if count_repairs() > repairs:
            wait_until(lambda: self.wait_settled()["map_version"] == self.wait_settled()["map_version"],
                       "the first owners to be restored")

    def add_etcd(self, members, *flags):
        places = {f"etcd{i + 1}": self._place(f"etcd{i + 1}", 2) for i in range(members)}
        peers = {name: f"http://{host.address}:{port + 1}" for name, (host, port) in places.items()}
        for name, (host, port) in places.items():
            url = f"http://{host.address}:{port}"
            self._add(self.etcd, name, host, port, [
                "etcd", "--name", name, "--data-dir", self.folder / name,
                "--listen-client-urls", url, "--advertise-client-urls", url,
                "--listen-peer-urls", peers[name], "--initial-advertise-peer-urls", peers[name],
                "--initial-cluster", ",".join(f"{n}={u}" for n, u in peers.items()), "--pre-vote",
                "--heartbeat-interval", 30, "--election-timeout", 300, *flags,
            ])

    def add_coordinator(self, *flags):
        name = f"c{len(self.coordinators) + 1}"
        host, port = self._place(name, 2)
        etcd = ",".join(f"http://{member.address}" for member in self.etcd)
        return self._add(self.coordinators, name, host, port, [
            self.program, "coordinator", "--name", name, *self._listen_flags(host, port), "--etcd", etcd, *flags])

    def add_server(self, *flags, memory=None, machine=None):
        """Servers with the same `machine`, a number from 1, have the same address."""
        name = f"s{len(self.servers) + 1}"
        host, port = self._place(name, 2 * self.threads + 2 + self.gateways, machine)
        server = self._add(self.servers, name, host, port, [
            self.program, "server", "--name", name, *self._listen_flags(host, port), "--coordinators", self.at,
            "--threads", self.threads, "--memory", memory or self.memory,
            *(["--data-dir", self.folder / name] if self.disks else []),
            *(["--gateway-port", port + 2 * self.threads + 2] if self.gateways else []), *flags,
        ])
        server.gateway_port = port + 2 * self.threads + 2
        server.gateway_address = f"{host.address}:{server.gateway_port}"
        return server

    def add_proxy(self, *flags, seeds=None):
        """Returns when it listens."""
        name = f"p{len(self.proxies) + 1}"
        host, port = self._place(name, 2)
        servers = ",".join(server.address for server in seeds or self.servers)
        proxy = self._add(self.proxies, name, host, port,
                          [self.program, "proxy", "--servers", servers, *self._listen_flags(host, port), *flags])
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

    def _place(self, name, port_count, machine=None):
        """A new process's host, and the first of its ports."""
        return Host(f"127.0.1.{machine}") if machine else Host(), self.ports.take(port_count)

    def _listen_flags(self, host, port):
        return ["--port", port, *(["--host", host.address] if host.address != Host().address else [])]

    def _add(self, group, name, host, port, command):
        group.append(Process(name, port, command, self.folder, host, self.environment).start())
        return group[-1]

    def open_socket(self, address, timeout=PATIENCE):
        return socket.create_connection(address, timeout)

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

    def run(self, *args):
        """Runs the program where it reaches every process. It may fail."""
        return subprocess.run(self.admin_host.command(self.program, *args), capture_output=True, text=True,
                              timeout=2 * PATIENCE)

    def gimbal(self, *args):
        """Runs an admin command, which may fail."""
        return self.run(*args, *self.admin_flags)

    def admin(self, *args):
        """Runs an admin command that must succeed, and returns its JSON."""
        result = self.gimbal(*args, "--json")
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def load_small_records(self, count):
        """Over all slots, and far quicker than a client in Python."""
        result = self.run("bench", "--servers", self["s1"].address, "--load", "--duration", 0,
                          "--keys", count, "--value-size", 32)
        assert result.returncode == 0, result.stderr

    def request(self, address, method, path, body=None, timeout=PATIENCE):
        """Returns the HTTP response and its body, following redirects."""
        host, _, port = address.rpartition(":")
        connection = http.client.HTTPConnection(host, int(port))
        connection.sock = self.open_socket((host, int(port)), timeout)
        try:
            connection.request(method, path, body, {"Content-Type": "application/json"} if body else {})
            response = connection.getresponse()
            text = response.read().decode()
        finally:
            connection.close()
        if location := response.getheader("Location"):
            return self.request(urllib.parse.urlsplit(location).netloc, method, path, body, timeout)
        return response, text

    def http(self, path, coordinator="c1"):
        """GETs JSON from the admin API, following a standby's redirect."""
        response, text = self.request(self[coordinator].address, "GET", path)
        assert response.status == 200, text
        return json.loads(text)

    def events(self, words=""):
        """The coordinator's events that contain those words."""
        return [event["text"] for event in self.http("/v1/events")["events"] if words in event["text"]]

    def etcd_leader(self):
        return wait_until(lambda: next(filter(self._leads_etcd, self.etcd), None), "an etcd leader").name

    def _leads_etcd(self, member):
        try:
            status = json.loads(self.request(member.address, "POST", "/v3/maintenance/status", "{}", timeout=1)[1])
            return "leader" in status and status["leader"] == status["header"]["member_id"]
        except OSError:
            return False

    def status(self):
        return self.wait_for(lambda status: True, "a coordinator to answer")

    def wait_for(self, condition, what):
        """Returns the first status for which the condition holds."""
        status = None

        def holds():
            nonlocal status
            result = self.gimbal("status", "--json")
            status = json.loads(result.stdout) if result.returncode == 0 else None
            return status and condition(status)

        try:
            wait_until(holds, what)
        except AssertionError:
            print("last status:", json.dumps(status))
            raise
        return status

    def wait_healthy(self, up=None):
        """Until every tablet has three copies, no lineage is left, and `up` (or all) are up."""
        wanted = {server.name for server in self.servers} if up is None else set(up)
        return self.wait_for(
            lambda status: status["healthy"] and servers_up(status) >= wanted and all(
                tablet["state"] == "ok" and not tablet["donors"] for tablet in status["tablets"]),
            "a healthy cluster")

    def wait_admitted(self, servers=None):
        """Until the map has each server's present incarnation. Before that, `status` may still
        call the cluster healthy on the strength of one that has been killed."""
        wait_until(lambda: all(map(self.is_admitted, servers or self.servers)), "every server to be admitted")

    def is_admitted(self, server):
        try:
            address = f"{server.host.address}:{self.http_port(server.name)}"
            return self.request(address, "GET", "/servingz", timeout=5)[0].status == 200
        except OSError:
            return False

    def wait_settled(self):
        """Until every tablet is complete, and nothing is moving."""
        return self.wait_for(
            lambda status: status["healthy"] and all(t["state"] == "ok" for t in status["tablets"]),
            "the cluster to settle")

    def wait_map_spread(self, password: str | None = None) -> None:
        """Until the cluster has settled, and every thread of every server has that map."""
        version = self.wait_settled()["map_version"]
        for server in self.servers:
            # Only the ports for peers are sure to lead to different threads.
            for port in range(self.threads, 2 * self.threads):
                with self._connect(server, port) as link:
                    assert not password or link.call("AUTH", password) == "OK"
                    wait_until(lambda: version <= int(
                        link.call("CLUSTER", "INFO").split("current_epoch:")[1].split()[0]),
                        f"{server.name} to learn the map")

    def wait_saved(self):
        """Until every member's disk has its tablets, with all that has been written to them."""
        for tablet in self.wait_settled()["tablets"]:
            key = key_in(tablet["slots"][0], "saved")
            with self.connect(tablet["owner"]) as owner:
                replies = owner.pipeline([("SET", key, 1), ("DEL", key), ("WAITAOF", 1, 2, 0)])
            assert replies == ["OK", 1, [1, 2]], replies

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
            with self._connect(server, 0) as connection:
                for slot, digest in enumerate(connection.call("GIMBAL", "DIGEST", first, last), first):
                    if digest:
                        digests[slot][server.name] = digest
        members = {slot: {tablet["owner"], *tablet["backups"]}
                   for tablet in self.tablets(first, last)
                   for slot in range(tablet["slots"][0], tablet["slots"][1] + 1)}
        return [slot for slot, copies in digests.items()
                if set(copies) != members[slot] or len(copies) != COPIES or len(set(copies.values())) != 1]

    def client(self, server="s1"):
        self._to_close.append(Client(self[server].port, self[server].host.address, self.open_socket))
        return self._to_close[-1]

    def connect(self, server, shard=0):
        self._to_close.append(self._connect(self[server], shard))
        return self._to_close[-1]

    def connect_gateway(self, server="s1"):
        """Waits until that server's gateway listens."""
        def attempt():
            with contextlib.suppress(ConnectionRefusedError):
                return self.connect(server, self[server].gateway_port - self[server].port)
        return wait_until(attempt, f"the gateway of {server}")

    def _connect(self, process, shard):
        port = process.port + shard
        return Connection(port, self.open_socket((process.host.address, port)))

    def wipe(self, name):
        """Empties the disk of a process that was told to end."""
        self[name].wait()
        shutil.rmtree(self.folder / name, ignore_errors=True)

    def swap_disk(self, server):
        """Gives a stopped server the disk that it had when this was last called, or an empty one."""
        self[server].wait()
        disk, older, spare = (self.folder / f"{server}{end}" for end in ("", "-1", "-2"))
        for source, destination in ((disk, spare), (older, disk), (spare, older)):
            source.mkdir(exist_ok=True)
            source.rename(destination)

    def assert_nothing_crashed(self):
        crashed = [process for process in self.processes if process.crashed()]
        assert not crashed, "\n".join(f"{p.name} crashed:\n{p.log()[-4000:]}" for p in crashed)

    def stop(self):
        """Fails if a process has ended by itself."""
        try:
            self.assert_nothing_crashed()
        finally:
            for process in self.processes:
                process.kill()
            for client in self._to_close:
                client.close()
            self.ports.release()
