"""What a server passes to its next process, and what becomes of that in faults."""

import contextlib
import json
import os
import signal
import socket
import sys
from pathlib import Path

import pytest

from harness import GIMBAL, SLOTS, Connection, key_in, members, wait_until

KEYS = [key_in(slot) for slot in range(0, SLOTS, 16)]
ADOPTED = "that its last process kept"
# The label, and far more than these tests store.
FILE_BYTES = 8 << 20


def write_all(cluster, value):
    assert set(cluster.client().pipeline([("SET", key, value) for key in KEYS])) == {"OK"}


def assert_all_are(cluster, value, up=None):
    cluster.wait_healthy(up=up)
    client = cluster.client(min(up or {"s1"}))
    assert set(client.pipeline([("GET", key) for key in KEYS])) == {value}


def state_of(pid):
    return Path(f"/proc/{pid}/stat").read_text().split()[2]


def damaged(file):
    """In its values, and in the first block, which even an empty server has."""
    spoiled = bytearray(file.replace(b"value", b"vxlue"))
    spoiled[(2 << 20) + 16] ^= 1
    return spoiled


def stores_of(pid):
    stores = []
    for file in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "memfd:gimbal-store" in os.readlink(file):
                stores.append(file)
    return stores


class Restarts:
    """A cluster of five, whose program can be replaced by a script."""

    def __init__(self, new_cluster, folder, **options):
        self.program = folder / "gimbal"
        self.use_the_program()
        self.cluster = new_cluster(servers=5, program=self.program, **options)
        self.cluster.wait_healthy()

    def use_the_program(self):
        self.program.unlink(missing_ok=True)
        self.program.symlink_to(GIMBAL)

    def use_script(self, when_asked, when_started):
        self.program.unlink()
        self.program.write_text(f"""#!/bin/bash
            [[ "$*" == *--would-adopt* ]] && {when_asked}
            {when_started}
            exec "$0" "$@"
            """)
        self.program.chmod(0o755)

    def order(self, name):
        response, text = self.cluster.request(self.cluster["c1"].address, "POST", "/v1/restart",
                                              json.dumps({"name": name}))
        assert response.status == 200, text

    @contextlib.contextmanager
    def between_processes(self, name):
        """The old program has ended, and the new one has yet to begin."""
        self.use_script(f'exec {GIMBAL} "$@"', "kill -STOP $$")
        server = self.cluster[name]
        self.order(name)
        wait_until(lambda: state_of(server.pid) == "T", "the script")
        self.use_the_program()
        yield server
        if server.running():
            server.resume()
            self.cluster.wait_admitted()


@pytest.fixture
def restarts(new_cluster, tmp_path):
    return lambda **options: Restarts(new_cluster, tmp_path, **options)


@pytest.mark.parametrize("disks", [True, False])
def test_a_restart_takes_the_memory_over(new_cluster, disks):
    cluster = new_cluster(servers=5, threads=2, disks=disks)
    write_all(cluster, "v" * 5000)
    server = cluster["s2"]
    files = {store.stat().st_ino for store in stores_of(server.pid)}
    for _ in range(2):
        cluster.wait_healthy()
        cluster.admin("restart", "s2")
    assert server.log().count(ADOPTED) == 2 == len(files)
    assert sorted(store.stat().st_ino for store in stores_of(server.pid)) == sorted(files)
    assert {store.stat().st_mode & 0o777 for store in stores_of(server.pid)} == {0o600}
    # The last process's witness may have ended too late to be reaped.
    alive = [pid for pid in server.children() if state_of(pid) != "Z"]
    assert alive and not any(map(stores_of, alive))
    assert_all_are(cluster, "v" * 5000)
    cluster.assert_copies_identical()


def test_clients_that_connect_between_two_processes_are_answered(restarts):
    rig = restarts(disks=False, gateways=True)
    write_all(rig.cluster, "v")
    with rig.between_processes("s2") as server:
        plain, direct = Connection(server.gateway_port), Connection(server.port)
        plain.send("GET", KEYS[0])
        direct.send("PING")
    assert (plain.read(), direct.read()) == ("v", "PONG")


@pytest.mark.parametrize("disks", [True, False])
def test_memory_that_is_damaged_stale_or_anothers_gives_no_wrong_answer(restarts, disks):
    rig = restarts(disks=disks)
    write_all(rig.cluster, "first value")
    with rig.between_processes("s2") as server, stores_of(server.pid)[0].open("rb") as store:
        earlier = store.read(FILE_BYTES)
    assert b"first value" in earlier

    for turn, (name, spoil, logged) in enumerate([
            ("s2", lambda _: earlier, ADOPTED),
            ("s3", lambda _: earlier, "was kept by s2"),
            ("s2", damaged, "is damaged"),
            ("s3", lambda now: bytes(100) + now[100:], "was not left by a clean stop")]):
        rig.cluster.wait_healthy()
        rig.cluster.admin("rebalance")
        write_all(rig.cluster, f"value {turn}")
        rig.cluster.wait_healthy()
        before = rig.cluster[name].log().count(logged)
        with rig.between_processes(name) as server, stores_of(server.pid)[0].open("r+b") as store:
            os.pwrite(store.fileno(), spoil(store.read(FILE_BYTES)), 0)
        wait_until(lambda: server.log().count(logged) > before, logged)
        assert_all_are(rig.cluster, f"value {turn}")
        rig.cluster.assert_copies_identical()


@pytest.mark.parametrize("disks", [True, False])
def test_a_kill_at_any_step_of_a_restart_loses_nothing(restarts, disks):
    rig = restarts(disks=disks)
    cluster, server = rig.cluster, rig.cluster["s2"]
    for step in "it is being restarted", "its tablets are handed over", "between", ADOPTED:
        write_all(cluster, step)
        cluster.admin("rebalance")
        cluster.wait_healthy()
        if step == "between":
            with rig.between_processes("s2"):
                server.kill()
        else:
            before = server.log().count(step)
            rig.order("s2")
            wait_until(lambda: server.log().count(step) > before, step)
            server.kill()
        adoptions = server.log().count(ADOPTED)
        server.start()
        cluster.wait_admitted()
        assert_all_are(cluster, step)
        cluster.assert_copies_identical()
        assert server.log().count(ADOPTED) == adoptions


def assert_two_crashes_lose_nothing(cluster, crashed, gone, value):
    for name in crashed:
        cluster[name].kill()
    for name in gone:
        cluster[name].start()
    assert_all_are(cluster, value, up={server.name for server in cluster.servers} - set(crashed))


def test_a_signal_during_a_restart_ends_the_server_and_loses_no_copy(restarts):
    rig = restarts(disks=False)
    write_all(rig.cluster, "v")
    name, *others = members(rig.cluster.tablet(0))
    rig.order(name)
    wait_until(lambda: "its tablets are handed over" in rig.cluster[name].log(), "the handover")
    assert rig.cluster[name].kill(signal.SIGTERM) == 0
    assert_two_crashes_lose_nothing(rig.cluster, others, [name], "v")


def test_a_program_that_cannot_take_the_memory_over_is_passed_nothing(restarts):
    rig = restarts(disks=False)
    write_all(rig.cluster, "v")
    name, *others = members(rig.cluster.tablet(0))
    server = rig.cluster[name]
    rig.use_script("exit 2", "ls -l /proc/$$/fd; exit 0")
    rig.order(name)
    assert server.wait() == 0
    assert "it does not keep its memory" in server.log()
    assert "/dev/null" in server.log()
    assert "memfd" not in server.log() and "socket:" not in server.log()
    rig.use_the_program()
    assert_two_crashes_lose_nothing(rig.cluster, others, [name], "v")


# It gets the files from the test, and passes them on as systemd does.
AS_SYSTEMD = """
import fcntl, os, socket, sys
with socket.socket(socket.AF_UNIX) as test:
    test.connect("\\0" + sys.argv[1])
    names, files, _, _ = socket.recv_fds(test, 4096, 100)
copies = [fcntl.fcntl(file, fcntl.F_DUPFD_CLOEXEC, 200) for file in files]
os.closerange(3, 200)
for number, file in enumerate(copies, 3):
    os.dup2(file, number)
os.execve(sys.argv[2], sys.argv[2:], {**os.environ, "LISTEN_PID": str(os.getpid()),
                                      "LISTEN_FDS": str(len(files)),
                                      "LISTEN_FDNAMES": names.decode()})
"""


def test_systemd_holds_the_memory_between_two_processes(new_cluster):
    cluster = new_cluster(servers=4, init=False, disks=False)
    name, held = f"gimbal-test-store-{cluster.ports.first}", {}
    systemd = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    with systemd, socket.socket(socket.AF_UNIX) as starter:
        systemd.bind("\0" + name)
        starter.bind(f"\0{name}-starter")
        starter.listen()
        for end in systemd, starter:
            end.settimeout(60)

        def listen_until(last):
            while (notice := socket.recv_fds(systemd, 4096, 1))[0] != last:
                kind, _, file_name = notice[0].decode().partition("\nFDNAME=")
                if kind == "FDSTORE=1":
                    held[file_name] = notice[1][0]
                elif kind == "FDSTOREREMOVE=1":
                    os.close(held.pop(file_name))
            for barrier in notice[1]:
                os.close(barrier)

        cluster.environment.update(NOTIFY_SOCKET="@" + name, FDSTORE="100")
        server = cluster.add_server()
        listen_until(b"READY=1")
        cluster.init()
        write_all(cluster, "v")
        cluster.wait_healthy()
        server.signal(signal.SIGUSR2)
        listen_until(b"BARRIER=1")
        assert server.wait() == 0
        with Connection(server.port) as early:
            early.send("PING")
            server.command = [sys.executable, "-c", AS_SYSTEMD, f"{name}-starter", *server.command]
            server.start()
            with starter.accept()[0] as started:
                socket.send_fds(started, [":".join(held).encode()], list(held.values()))
            listen_until(b"READY=1")
            assert early.read() == "PONG"
    assert held == {} and ADOPTED in server.log()
    cluster.wait_admitted()
    assert_all_are(cluster, "v")
    cluster.assert_copies_identical()
