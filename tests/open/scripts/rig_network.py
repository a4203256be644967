"""A cluster as it is deployed: a network namespace for each machine, three zones, delay, TLS and credentials.
It needs /dev/net/tun, and puts itself into network and mount namespaces of its own."""
import ctypes, fcntl, mmap, random, urllib.error
from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
LIBC, NEWNET, NEWNS = ctypes.CDLL(None, use_errno=True), 0x40000000, 0x20000
DOMAIN, PASSWORD = "gimbal.test", "p" * 32


def sh(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def until(holds, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(OSError, ValueError, KeyError):
            if result := holds():
                return result
        time.sleep(0.1)


class Remote(Link):
    def __init__(self, host, port, tls, timeout):
        self.socket = socket.create_connection((host, port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname=host)
        self.file, self.send = self.socket.makefile("rb"), self.socket.sendall
        if tls:
            self.call("AUTH", PASSWORD)


class Site:
    """Servers s1.., coordinators c1.. and members of etcd e1.., each on its own machine; number n is in zone (n-1) % 3.
    With `names`, hosts are names under one wildcard certificate, as in the Kubernetes manifests."""

    def __init__(self, servers=6, coordinators=3, etcds=3, names=False, loss=0.0, threads=1, disks=False, memory="512M"):
        self.servers, self.coordinators, self.etcds = (
            [f"{kind}{i + 1}" for i in range(n)] for kind, n in zip("sce", (servers, coordinators, etcds)))
        self.machines = ["k1"] + self.servers + self.coordinators + self.etcds  # k1 has the clients.
        self.octet = {name: i + 1 for i, name in enumerate(self.machines)}
        self.names, self.loss, self.threads, self.disks, self.memory = names, loss, threads, disks, memory
        self.dir, self.spaces, self.processes, self.off = tempfile.mkdtemp(), {}, {}, set()
        self.extra = {}

    def zone(self, name): return "abc"[(int(name[1:]) - 1) % 3]
    def ip(self, name): return f"10.9.0.{self.octet[name]}"
    def host(self, name): return f"{name}.{DOMAIN}" if self.names else self.ip(name)

    def __enter__(self):
        try:
            self.wire()
            self.make_credentials()
            self.boot()
        except BaseException:
            self.__exit__()
            raise
        return self

    def boot(self):
        self.start(*self.etcds, *self.coordinators, *self.servers)
        done = self.gimbal("init", "--servers", len(self.servers), "--timeout", 30)
        assert done.returncode == 0 and self.healthy(), done

    def __exit__(self, *_):
        self.kill(*self.processes)
        if os.environ.get("LOGS"):
            sh(f"mkdir -p $LOGS && cp {self.dir}/*.log $LOGS")
        shutil.rmtree(self.dir, ignore_errors=True)

    @contextlib.contextmanager
    def on(self, name):
        assert LIBC.setns(self.spaces[name], NEWNET) == 0
        try:
            yield
        finally:
            LIBC.setns(self.spaces["k1"], NEWNET)

    def wire(self):
        assert LIBC.unshare(NEWNS) == 0
        self.dns = dict(self.octet)
        self.publish()
        sh(f"mount --make-rprivate / && mount --bind {self.dir}/hosts /etc/hosts")
        tuns = []
        for name in self.machines:
            assert LIBC.unshare(NEWNET) == 0
            self.spaces[name] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
            tuns.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            fcntl.ioctl(tuns[-1], 0x400454CA, struct.pack("16sH22x", b"eth0", 0x1001))
            sh(f"ip link set lo up && ip addr add {self.ip(name)}/24 dev eth0 && ip link set eth0 mtu 9000 txqueuelen 5000 up")
        LIBC.setns(self.spaces["k1"], NEWNET)
        with open(f"{self.dir}/table", "w+b") as file:
            file.truncate(256 + 32 * 32 * 16)
            self.table = mmap.mmap(file.fileno(), 0)
        self.route()
        router = os.environ.get("ROUTER", f"{self.dir}/router")
        if not os.path.exists(router):
            sh(f"g++ -O1 -std=c++17 -o {router} {os.path.dirname(os.path.abspath(__file__))}/router.cc")
        self.processes["router"] = subprocess.Popen([router, f"{self.dir}/table", *map(str, tuns)], pass_fds=tuns,
                                                    start_new_session=True)

    def path(self, a, b, loss=None, mtu=65535, trip_ms=None):
        """Round trips take 0.5 ms in a zone, and 2 to 4 ms between zones, plus up to a quarter."""
        trip_ms = trip_ms or {"ab": 2, "bc": 3, "ac": 4}.get("".join(sorted(self.zone(a) + self.zone(b))), 0.5)
        loss = 1 if {a, b} & self.off else self.loss if loss is None else loss
        struct.pack_into("4I", self.table, 256 + 16 * (32 * self.machines.index(a) + self.machines.index(b)),
                         int(trip_ms * 500), int(trip_ms * 125), int(loss * 1e6), mtu)

    def route(self):
        owners = {octet: self.machines.index(name) for name, octet in self.octet.items()}
        self.table[:256] = bytes(owners.get(octet, 255) for octet in range(256))
        for a in self.machines:
            for b in self.machines:
                self.path(a, b)

    def publish(self, *names):
        """The name service learns the present addresses of these."""
        self.dns.update({name: self.octet[name] for name in names})
        lines = "127.0.0.1 localhost\n" + "".join(
            f"10.9.0.{octet:<3} {name}.{DOMAIN}\n10.9.0.{octet:<3} all-{name[0]}.{DOMAIN}\n" for name, octet in self.dns.items())
        fd = os.open(f"{self.dir}/hosts", os.O_WRONLY | os.O_CREAT)
        os.write(fd, lines.encode())
        os.close(fd)

    def readdress(self, **octets):
        self.octet.update(octets)
        for name in octets:
            with self.on(name):
                sh(f"ip -4 addr flush dev eth0 && ip addr add {self.ip(name)}/24 dev eth0")
        self.route()

    def make_credentials(self):
        certify = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 9"
        names = f"DNS:*.{DOMAIN},IP:127.0.0.1," + ",".join(f"IP:10.9.0.{i}" for i in range(1, 60))
        sh(f"""cd {self.dir} && openssl rand -hex 32 >secret && openssl rand -hex 32 >token && echo {PASSWORD} >password &&
            echo default read-write {PASSWORD} +@scripting >users &&
            {certify} -subj /CN=ca -keyout ca.key -out ca.pem -addext keyUsage=critical,keyCertSign,cRLSign &&
            {certify} -subj /O=gimbal -keyout host.key -out host.pem -CA ca.pem -CAkey ca.key \
              -addext 'subjectAltName={names}' -addext basicConstraints=CA:FALSE""")
        self.tls = ssl.create_default_context(cafile=f"{self.dir}/ca.pem")

    def at(self):
        return f"all-c.{DOMAIN}:7400" if self.names else ",".join(f"{self.ip(c)}:7400" for c in self.coordinators)

    def command(self, name):
        if name in self.etcds:
            return (f"etcd --name {name} --data-dir {name} --heartbeat-interval 30 --election-timeout 300 "
                    f"--listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{self.host(name)}:2380 "
                    f"--listen-client-urls https://{self.ip(name)}:2379 --advertise-client-urls https://{self.host(name)}:2379 "
                    "--client-cert-auth --trusted-ca-file ca.pem --cert-file host.pem --key-file host.key --initial-cluster "
                    + ",".join(f"{e}=http://{self.host(e)}:2380" for e in self.etcds))
        common = (f"--name {name} --host {self.host(name)} --bind 0.0.0.0 --secret-file secret --token-file token "
                  "--tls-cert host.pem --tls-key host.key --tls-ca ca.pem")
        if name in self.coordinators:
            return (f"{GIMBAL} coordinator {common} --etcd-ca ca.pem --etcd-cert host.pem --etcd-key host.key --etcd "
                    + self.etcd_urls())
        return (f"{GIMBAL} server {common} --users-file users --coordinators {self.at()} --zone {self.zone(name)} "
                f"--threads {self.threads} --memory {self.memory} --busy-poll off" + f" --data-dir {name}" * self.disks)

    def etcd_urls(self): return ",".join(f"https://{self.host(e)}:2379" for e in self.etcds)

    def etcdctl(self, *words):
        return subprocess.run(["etcdctl", "--cacert=ca.pem", "--cert=host.pem", "--key=host.key", "--endpoints",
                               self.etcd_urls(), *words], cwd=self.dir, capture_output=True, text=True, env=self.env()).stdout

    def lead_etcd(self, name):
        states = {s["Endpoint"]: s["Status"] for s in json.loads(self.etcdctl("endpoint", "status", "-w", "json"))}
        self.etcdctl("move-leader", "%x" % states[f"https://{self.host(name)}:2379"]["header"]["member_id"])

    def env(self): return {"PATH": os.environ["PATH"]}

    def spawn(self, name, command, machine="k1"):
        with self.on(machine), open(f"{self.dir}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(command.split(), cwd=self.dir, stdout=log, stderr=log,
                                                    start_new_session=True, env=self.env())
        return self.processes[name]

    def start(self, *names):
        self.off -= set(names)
        self.route()
        for name in names:
            self.spawn(name, self.command(name) + " " + self.extra.get(name[0], ""), name)

    def kill(self, *names):
        for name in names:
            if self.processes[name].poll() is None:
                os.killpg(self.processes[name].pid, signal.SIGKILL)
        for name in names:
            self.processes[name].wait()

    def stop(self, name):
        self.processes[name].terminate()
        return self.processes[name].wait(60)

    def power_off(self, *names):
        self.off |= set(names)
        self.route()
        self.kill(*names)

    def proxy(self, port=6379, flags=""):
        seeds = f"all-s.{DOMAIN}:7000" if self.names else ",".join(f"{self.ip(s)}:7000" for s in self.servers)
        self.spawn(f"proxy{port}", f"{GIMBAL} proxy --port {port} --servers {seeds} {flags} "
                                   "--cluster-password-file password --cluster-tls-ca ca.pem")
        assert until(lambda: Link(port).call("EXISTS", "x") == ":0", 10)

    def gimbal(self, *words, timeout=90):
        return subprocess.run([GIMBAL, *map(str, words)], cwd=self.dir, capture_output=True, text=True, timeout=timeout, env={
            "GIMBAL_AT": self.at(), "GIMBAL_TOKEN_FILE": "token", "GIMBAL_TLS_CA": "ca.pem", "GIMBAL_PASSWORD_FILE": "password"})

    def status(self): return json.loads(self.gimbal("status", "--json").stdout)
    def healthy(self, seconds=40): return until(lambda: self.status()["healthy"], seconds)
    def connect(self, name, timeout=3): return Remote(self.ip(name), 7000, self.tls, timeout)

    def ready(self, name, seconds=40):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls))
        return until(lambda: opener.open(f"https://{self.ip(name)}:{7000 + 2 * self.threads}/readyz", timeout=2).status == 200, seconds)

    def log(self, name):
        with open(f"{self.dir}/{name}.log") as file:
            return file.read()


class Writes(threading.Thread):
    """Writes 64 keys through the proxy, again and again; notes the errors, and each key's longest time with no OK."""

    def __init__(self, port=6379, value="v"):
        super().__init__(daemon=True)
        self.link, self.value, self.errors, self.gap, self.running = Link(port, timeout=20), value, [], 0, True
        self.start()

    def run(self):
        last = [time.monotonic()] * 64
        while self.running:
            self.link.send(b"".join(resp("SET", f"w{i}", self.value) for i in range(64)))
            for i in range(64):
                reply = self.link.reply()
                self.gap = max(self.gap, time.monotonic() - last[i])
                if is_error(reply):
                    self.errors.append(reply)
                else:
                    last[i] = time.monotonic()
            time.sleep(0.02)

    def end(self):
        self.running = False
        self.join()


class SiteWithNameServers(Site):
    """Names come from two name servers, as /etc/resolv.conf usually has it: one on e1, and one on the clients' machine."""

    def __init__(self, **settings):
        super().__init__(names=True, **settings)

    def publish(self, *names):
        self.dns.update({name: self.octet[name] for name in names})
        sh(f"echo 127.0.0.1 localhost >{self.dir}/hosts")

    def boot(self, order=("e1", "k1")):
        with open(f"{self.dir}/resolv.conf", "w") as file:
            file.writelines(f"nameserver {self.ip(name)}\n" for name in order)
        sh(f"mount --bind {self.dir}/resolv.conf /etc/resolv.conf")
        for name in order:
            with self.on(name):
                listener = socket.socket(type=socket.SOCK_DGRAM)
            listener.bind((self.ip(name), 53))
            threading.Thread(target=self.answer, args=[listener], daemon=True).start()
        super().boot()

    def answer(self, listener):
        while True:
            query, asker = listener.recvfrom(512)
            label, end = query[13:13 + query[12]].decode(), query.index(0, 12) + 5
            octets = [n for name, n in self.dns.items() if label in (name, "all-" + name[0]) and query[end - 3] == 1]
            listener.sendto(query[:2] + struct.pack(">5H", 0x8580, 1, len(octets), 0, 0) + query[12:end] + b"".join(
                struct.pack(">3HIH4B", 0xC00C, 1, 1, 30, 4, 10, 9, 0, n) for n in octets), asker)


def fill(count, value="v" * 2000):
    with Link(6379, timeout=20) as link:
        for first in range(0, count, 500):
            link.send(b"".join(resp("SET", f"z{i}", value) for i in range(first, first + 500)))
            assert {link.reply() for _ in range(500)} == {"+OK"}
