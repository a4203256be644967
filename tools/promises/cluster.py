"""Hosts in network namespaces, and the drivers that start a store on them."""
import random, struct, ctypes, http.client, json, os, pathlib, re, shutil, socket, subprocess, time
from client import ask, now


class Problem(Exception):
    """(kind, why): the run cannot go on."""


def until(test, deadline, what, pause=0.02):
    while not (result := test()):
        if now() > deadline:
            raise Problem("liveness", f"gave up waiting for {what}")
        time.sleep(pause)
    return result


def tool(*command, text=None):
    return subprocess.run(command, input=text, text=True, stdout=subprocess.PIPE, check=True).stdout


def libc(name, *args):
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*args):
        raise OSError(ctypes.get_errno(), f"{name} (this needs root)")


class Net:
    """Moves this process into a new namespace with a bridge and no route out; each host hangs off that bridge.

    The namespaces have no names: only this process's descriptors and children hold them, and the children die
    with it, so nothing is left even after SIGKILL. Partitions filter bridged traffic, so the runner reaches all.
    """
    NEWNET = 0x40000000

    def __init__(self, logs, scratch):
        self.logs, self.scratch, self.ip, self.ns, self.commands, self.procs = logs, scratch, {}, {}, {}, {}
        self.prefixes, self.before_start = {}, lambda name: None
        self.hub = self.new_namespace()
        tool("ip", "-b", "-", text="link set lo up\nlink add br0 address 02:00:00:00:00:01 type bridge\n"
                                   "addr add 10.77.0.1/24 dev br0\nlink set br0 up\n")

    def new_namespace(self):
        libc("unshare", self.NEWNET)
        return os.open("/proc/self/ns/net", os.O_RDONLY)

    def add(self, name):
        self.ip[name], self.ns[name] = f"10.77.0.{len(self.ip) + 2}", self.new_namespace()
        tool("ip", "-b", "-", text=f"link set lo up\nlink add eth0 type veth peer name v-{name} netns "
             f"/proc/{os.getpid()}/fd/{self.hub}\naddr add {self.ip[name]}/24 dev eth0\nlink set eth0 up\n")
        libc("setns", self.hub, self.NEWNET)
        tool("ip", "link", "set", f"v-{name}", "master", "br0", "up")
        self.data(name).mkdir()
        return self.ip[name]

    def share(self, name, host):
        """Put another process on a host's machine."""
        self.ip[name], self.ns[name] = self.ip[host], self.ns[host]
        self.data(name).mkdir()
        return self.ip[name]

    def data(self, name):
        return self.scratch / name

    def spawn(self, name, command, **streams):
        enter = ["nsenter", f"--net=/proc/{os.getpid()}/fd/{self.ns[name]}"] if name in self.ns else []
        env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        with open(self.logs / f"{name}.log", "a") as log:
            return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *enter, *map(str, command)], env=env, text=True,
                                    **{"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, **streams})

    def start(self, name, *command):
        self.before_start(name)
        self.procs[name] = self.spawn(name, [*self.prefixes.get(name, ()), *self.commands.setdefault(name, command)])

    def stopped(self, name):
        return pathlib.Path(f"/proc/{self.procs[name].pid}/stat").read_text().rpartition(") ")[2][0] == "T"

    def cut(self, pairs, table, only=""):
        """Drop every packet from a to b, for each (a, b), all from the same instant."""
        members = ", ".join({f"{self.ip[a]} . {self.ip[b]}" for a, b in pairs})
        tool("nft", "-f", "-", text=f"table bridge {table} {{ chain drops {{ type filter hook forward priority 0; "
                                    f"ip saddr . ip daddr {{ {members} }} {only} counter drop; }}; }}\n")

    def lose(self, pairs, table, percent):
        """Drop that share of the packets from a to b."""
        self.cut(pairs, table, f"numgen random mod 1000 < {round(percent * 10)}")

    def cap(self, name, mbit, peers=None):
        """Limit a host's link both ways, or only its traffic with peers, as a real link does: a queue, then drops. None lifts it."""
        inside, slow = ["nsenter", f"--net=/proc/{os.getpid()}/fd/{self.ns[name]}"], mbit and mbit < 100
        for enter, device, side in ((inside, "eth0", "dst"), ([], f"v-{name}", "src")):
            tool(*enter, "ip", "link", "set", "dev", device, "gso_max_segs", "2" if slow else "65535")
            tbf = f"tbf rate {mbit}mbit " + ("burst 8k latency 100ms" if slow else "burst 256k latency 20ms")
            lines = [f"qdisc del dev {device} root"] if not mbit else [f"qdisc add dev {device} root {tbf}"] if not peers else [
                f"qdisc add dev {device} root handle 1: htb", f"class add dev {device} parent 1: classid 1:1 htb rate 10gbit quantum 60000",
                f"qdisc add dev {device} parent 1:1 {tbf}",
                *(f"filter add dev {device} parent 1: protocol ip u32 match ip {side} {self.ip[p]} flowid 1:1" for p in peers)]
            tool(*enter, "tc", "-b", "-", text="\n".join(lines) + "\n")

    def dropped(self, table):
        return int(re.search(r"packets (\d+)", tool("nft", "list", "table", "bridge", table))[1])

    def heal(self, table):
        tool("nft", "delete", "table", "bridge", table)

    def close(self):
        for p in self.procs.values():
            p.kill()
        for p in self.procs.values():
            p.wait()


def listening(address):
    host, port = address.rsplit(":", 1)
    with socket.socket() as s:
        s.settimeout(0.2)
        return s.connect_ex((host, int(port))) == 0


def fetch(address, path, body=None, timeout=1):
    """(HTTP status, body), or (None, b"") without an answer."""
    try:
        conn = http.client.HTTPConnection(address, timeout=timeout)
        conn.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body),
                     {"Content-Type": "application/json"})
        return (response := conn.getresponse()).status, response.read()
    except (OSError, http.client.HTTPException):
        return None, b""


class Gimbal:
    """Uses nothing but the command line, the admin API and the probes."""
    gimbal, roles = True, ("source", "target", "backup", "backup2", "coordinator", "etcd")

    def __init__(self, net, args):
        self.net, self.args, self.program = net, args, shutil.which(args.gimbal)
        self.etcds = {f"e{i}": net.add(f"e{i}") for i in range(1, args.etcds + 1)}
        self.coordinators = {f"c{i}": net.add(f"c{i}") + ":7400" for i in (1, 2, 3)}
        self.servers = {f"s{i + 1}": (net.share(f"s{i + 1}", f"s{i + 1 - n}") if (n := i % args.per_machine) else net.add(f"s{i + 1}"))
                        + f":{7000 + 100 * n}" for i in range(args.servers)}
        self.proxies = {p: net.add(p) + ":6379" for p in ("p1", "p2")}  # p2 is left on the wrong side of cuts
        self.slowest_status = 0
        self.control, self.at = [*self.etcds, *self.coordinators], ",".join(self.coordinators.values())

    def start(self, deadline):
        net, peers = self.net, ",".join(f"{e}=http://{ip}:2380" for e, ip in self.etcds.items())
        if not self.program:
            raise Problem("rig", f"no program at {self.args.gimbal}; give --gimbal")
        for e, ip in self.etcds.items():  # only processes are killed, never the kernel, so fsync adds only noise
            net.start(e, "etcd", "--name", e, "--data-dir", net.data(e) / "etcd", "--initial-cluster", peers,
                      "--listen-peer-urls", f"http://{ip}:2380", "--initial-advertise-peer-urls", f"http://{ip}:2380",
                      "--listen-client-urls", f"http://{ip}:2379", "--advertise-client-urls", f"http://{ip}:2379",
                      "--heartbeat-interval", 30, "--election-timeout", 300, "--pre-vote", "--unsafe-no-fsync")
        until(self.etcd_leader, deadline, "an etcd leader")
        if self.args.clocks:
            self.give_clocks()
        if self.args.rates:
            self.give_rates()
        first = os.path.abspath(self.args.older) if self.args.upgrade else self.program
        for c in self.coordinators:
            net.start(c, first, "coordinator", "--name", c, "--host", net.ip[c], "--port", 7400, "--insecure",
                      "--etcd", ",".join(f"http://{ip}:2379" for ip in self.etcds.values()))
        until(self.control_up, deadline, "the coordinators to listen")
        for s in self.servers:
            net.start(s, first, "server", "--name", s, "--host", net.ip[s], "--port", self.servers[s][-4:], "--insecure",
                      *(["--zone", self.zone(s)] if self.args.zones else []),
                      "--coordinators", self.at, "--threads", self.args.threads, "--memory", self.args.memory,
                      "--busy-poll", self.args.busy_poll, *([] if self.args.no_disk else ["--data-dir", net.data(s)]))
        for command in (["init", "--servers", len(self.servers)], ["balancer", "off"]):
            if self.finish(self.admin(*command), deadline - now()) is None:
                raise Problem("admin", f"gimbal {command[0]} failed; see admin.log")
        for p, flags in zip(self.proxies, ([], ["--timeout-ms", 1800, "--threads", 2])):
            net.start(p, self.program, "proxy", "--name", p, "--host", net.ip[p], "--insecure",
                      "--servers", ",".join(self.servers.values()), *flags)
        until(lambda: all(fetch(f"{net.ip[p]}:6380", "/readyz")[0] == 200 for p in self.proxies), deadline, "the proxies")

    def zone(self, server):
        return f"z{(int(server[1:]) - 1) // self.args.per_machine % self.args.zones}"

    def machine(self, server):
        return [s for s in self.servers if self.net.ip[s] == self.net.ip[server]]

    def give_clocks(self):
        """Each of Gimbal's processes gets a wall clock of its own. The program is unchanged, and so is its monotonic clock."""
        tool("cc", "-O2", "-shared", "-fPIC", "-o", library := self.net.scratch / "clock.so", pathlib.Path(__file__).with_name("clock.c"))
        for name in [*self.coordinators, *self.servers, *self.proxies]:
            (path := self.net.scratch / f"{name}.clock").write_bytes(bytes(8))
            self.net.prefixes[name] = ["env", f"LD_PRELOAD={library}", f"SECONDS_AHEAD={path}"]

    def give_rates(self):
        """Each process gets a boot clock with a rate of its own. Each start is a reboot: a new uptime, of seconds or of a year."""
        tool("cc", "-O2", "-shared", "-fPIC", "-o", library := self.net.scratch / "rates.so", pathlib.Path(__file__).with_name("rates.c"))
        self.pieces, rng, names = {}, random.Random(self.args.seed), [*self.coordinators, *self.servers, *self.proxies]
        self.slow, self.fast = 1, 1 + self.args.rates
        def boot(name):
            if name in names:
                self.pieces[name] = [(time.clock_gettime_ns(time.CLOCK_BOOTTIME), int(rng.choice((3, 20, 3600, 86400 * 50, 86400 * 400)) * 1e9), rng.choice((self.slow, self.fast)))]
                (self.net.scratch / f"{name}.rates").write_bytes(struct.pack("qqqd", 1, *self.pieces[name][0]).ljust(49152, b"\0"))
        self.net.before_start = boot
        for name in names:
            self.net.prefixes[name] = ["env", f"LD_PRELOAD={library}", f"CLOCK_PIECES={self.net.scratch}/{name}.rates"]

    def set_rate(self, name, rate):
        """From 0.3 s on, so that no reader sees the clock go back."""
        real, shown, old = (pieces := self.pieces[name])[-1]
        t = time.clock_gettime_ns(time.CLOCK_BOOTTIME) + 300_000_000
        pieces.append((t, shown + int((t - real) * old) + 1, rate))
        with open(self.net.scratch / f"{name}.rates", "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), struct.pack("qqd", *pieces[-1]), 8 + 24 * (len(pieces) - 1))
            os.pwrite(file.fileno(), struct.pack("q", len(pieces)), 0)

    def set_clock(self, name, seconds_ahead):
        with open(self.net.scratch / f"{name}.clock", "r+b") as file:
            file.write(seconds_ahead.to_bytes(8, "little", signed=True))

    def admin(self, *words):
        return self.net.spawn("admin", [self.program, *words, "--at", self.at, "--json"], stdout=subprocess.PIPE)

    def finish(self, process, timeout):
        """The last JSON object printed by a command that succeeded in time, or None."""
        try:
            text, result = process.communicate(timeout=timeout)[0], {}
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            return None
        while (start := text.find("{")) >= 0:
            try:
                result, end = json.JSONDecoder().raw_decode(text, start)
            except ValueError:
                end = start + 1
            text = text[end:]
        return result if process.returncode == 0 else None

    def status(self):
        began, result = now(), self.finish(self.admin("status"), 5)
        self.slowest_status = max(self.slowest_status, now() - began)
        return result

    def api(self, path, body=None, timeout=1):
        """The active coordinator's answer, or None."""
        for address in self.coordinators.values():
            code, text = fetch(address, "/v1/" + path, body, timeout)
            if code == 200:
                return json.loads(text)

    def ready(self, server):
        return fetch(f"{self.net.ip[server]}:{int(self.servers[server][-4:]) + 2 * self.args.threads}", "/readyz")[0] == 200

    def move(self, slots, target, mode):
        flags = [] if mode == "default" else ["--" + word for word in mode.split("+")]
        return self.admin("move", "%d-%d" % tuple(slots), "--to", target, "--max-rate", self.args.max_rate, *flags)

    def etcd_says(self, name, metric):
        return f"\netcd_server_{metric} 1".encode() in fetch(f"{self.etcds[name]}:2379", "/metrics", timeout=0.3)[1]

    def etcd_leader(self):
        return next((e for e in self.etcds if self.etcd_says(e, "is_leader")), None)

    def control_up(self):
        return all(self.etcd_says(e, "has_leader") for e in self.etcds) and all(map(listening, self.coordinators.values()))


class Redis:
    """Redis Cluster, 3 primaries with 2 replicas each. No moves; the 'source' is a primary."""
    gimbal, roles, control, proxies, slowest_status = False, ("source", "backup", "backup2"), [], {}, 0

    def __init__(self, net, args):
        self.net, self.servers = net, {f"s{i}": net.add(f"s{i}") + ":7000" for i in range(1, 10)}

    def start(self, deadline):
        net, addresses = self.net, list(self.servers.values())
        for s in self.servers:
            net.start(s, "redis-server", "--bind", net.ip[s], "--port", 7000, "--dir", net.data(s), "--save", "",
                      "--protected-mode", "no", "--cluster-enabled", "yes", "--cluster-node-timeout", 500,
                      "--cluster-require-full-coverage", "no", "--cluster-allow-replica-migration", "no",
                      "--cluster-replica-validity-factor", 0, "--repl-diskless-sync-delay", 0)
        until(lambda: all(ask(a, "PING") for a in addresses), deadline, "redis to listen")
        for i, a in enumerate(addresses):
            ask(a, "CLUSTER", "SET-CONFIG-EPOCH", i + 1)
            if i < 3:
                ask(a, "CLUSTER", "ADDSLOTSRANGE", i * 16384 // 3, (i + 1) * 16384 // 3 - 1)
            for b in addresses[:i]:
                ask(a, "CLUSTER", "MEET", *b.split(":"))
        for i, a in enumerate(addresses[3:]):
            until(lambda: ask(a, "CLUSTER", "REPLICATE", ask(addresses[i % 3], "CLUSTER", "MYID")), deadline, "replicas")

    def status(self):
        """The same shape as gimbal status. Healthy: all agree, and every replica is in sync."""
        names, views, healthy = {a: s for s, a in self.servers.items()}, [], True
        for a in names:
            rows = [r.split() for r in (ask(a, "CLUSTER", "NODES") or "").splitlines()]
            info = f"{ask(a, 'CLUSTER', 'INFO')} {ask(a, 'INFO', 'replication')}"
            healthy &= "cluster_state:ok" in info and "link_status:down" not in info and not any("fail" in r[2] for r in rows)
            name = lambda row: names.get(row[1].partition("@")[0], "?")
            views.append([{"slots": list(map(int, r[8].split("-"))), "owner": name(r), "state": "ok",
                           "backups": sorted(name(b) for b in rows if b[3] == r[0])} for r in sorted(rows) if r[8:]])
        healthy &= all(v == views[0] for v in views) and [len(t["backups"]) for t in views[0]] == [2, 2, 2]
        return {"healthy": healthy, "tablets": views[0], "servers": [{"name": s, "state": "up"} for s in self.servers]}
