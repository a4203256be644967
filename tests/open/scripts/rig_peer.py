"""With PEER=redis, the scripts about stock libraries run against a Redis Cluster of NEW_REDIS instead."""
import os, shutil, signal, subprocess, tempfile, time

from rig import PORT, Link, resp, slot_of


def port_of(name):
    return PORT + int(name[1:]) - 1


def ask(port, *words):
    with Link(port, timeout=60) as link:
        return link.call(*words)


def ranges():
    return [(int(first[1:]), int(last[1:]), int(primary[1][1:])) for first, last, primary, *_ in ask(PORT, "CLUSTER", "SLOTS")]


def move(slot, source, target):
    with Link(source) as old, Link(target) as new:
        ids = [link.call("CLUSTER", "MYID") for link in (old, new)]
        new.call("CLUSTER", "SETSLOT", slot, "IMPORTING", ids[0])
        old.call("CLUSTER", "SETSLOT", slot, "MIGRATING", ids[1])
        while keys := old.call("CLUSTER", "GETKEYSINSLOT", slot, 100):
            old.call("MIGRATE", "127.0.0.1", target, "", 0, 5000, "KEYS", *keys)
        for link in (new, old):
            link.call("CLUSTER", "SETSLOT", slot, "NODE", ids[1])


def gimbal(verb, subject, _=None, target=None):
    """Does what `gimbal move` or `gimbal drain` would."""
    for first, last, source in ranges():
        for slot in range(first, last + 1):
            if verb == "drain" and source == port_of(subject):
                move(slot, source, PORT)
            elif verb == "move" and source != port_of(target):
                ends = [int(end) for end in str(subject).split("-")]
                if ends[0] <= slot <= ends[-1]:
                    move(slot, source, port_of(target))
    time.sleep(1)


class DefaultCluster:
    """Five primaries, with a replica each."""
    servers = [f"s{i + 1}" for i in range(5)]

    def __enter__(self):
        self.dir, ports = tempfile.mkdtemp(), range(PORT, PORT + 10)
        self.processes = {port: subprocess.Popen(
            [os.environ["NEW_REDIS"], *f"--port {port} --bind 127.0.0.1 --cluster-enabled yes --cluster-config-file {port}.conf "
             f"--dbfilename {port}.rdb --cluster-node-timeout 1000 --repl-diskless-sync-delay 0".split()],
            cwd=self.dir, stdout=subprocess.DEVNULL) for port in ports}
        time.sleep(1)
        subprocess.run(["redis-cli", "--cluster", "create", *(f"127.0.0.1:{port}" for port in ports),
                        "--cluster-replicas", "1", "--cluster-yes"], check=True, capture_output=True)
        while not all(b"cluster_state:ok" in ask(port, "CLUSTER", "INFO") for port in ports):
            time.sleep(0.1)
        time.sleep(2)
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
        shutil.rmtree(self.dir, ignore_errors=True)

    def kill(self, name):
        self.processes[port_of(name)].send_signal(signal.SIGKILL)

    def tablet(self, key):
        return next({"owner": f"s{port - PORT + 1}"} for first, last, port in ranges() if first <= slot_of(key) <= last)

    def ask_owner(self, *words):
        return ask(port_of(self.tablet(words[1])["owner"]), *words)

    def load(self, keys):
        for first, last, port in ranges():
            mine = [key for key in keys if first <= slot_of(key) <= last]
            with Link(port) as link:
                link.send(b"".join(resp("SET", key, 1) for key in mine))
                assert all(link.reply() == "+OK" for _ in mine)

    def declared_down(self):
        return []
