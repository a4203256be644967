"""Typed files, the machine's memory, systemd, and names that have several addresses."""

import contextlib
import re
import signal
import socket
import ssl
import subprocess
import time
from pathlib import Path

import pytest

from harness import Connection, assert_holds, key_in, load, run_gimbal, servers_up, wait_until


def restart_with(process, *words, without=(), before=()):
    """`without` are flags to drop, with their values."""
    process.kill()
    command = process.command
    for flag in without:
        del command[command.index(flag):command.index(flag) + 2]
    process.command = [*before, *command, *map(str, words)]
    return process.start()


def in_private_mounts(script):
    return ["unshare", "-Urm", "sh", "-ec", script + '; exec "$@"', "sh"]


def lone_server(new_cluster, disks=False):
    return new_cluster(servers=1, coordinators=1, init=False, disks=disks)["s1"]


@pytest.mark.parametrize("written, folder", [
    ("data-dir = {}/fast disk\n", "fast disk"),
    ("data-dir={}/disk#2,3\n", "disk#2,3"),
    ('data-dir = "{}/disk #2" # the new one\n', "disk #2"),
    ("; a comment\n\tdata-dir = {}/records ; the SSD", "records"),
    ("\ufeffdata-dir = {}/windows\r\nzone = a\r\n", "windows"),
    ("zone = a\rdata-dir = {}/données\r", "données"),
])
def test_a_setting_is_taken_as_written(new_cluster, tmp_path, written, folder):
    home, config = tmp_path / "home", tmp_path / "server.conf"
    home.mkdir()
    config.write_bytes(written.format(home).encode())
    restart_with(lone_server(new_cluster), "--config", config)
    assert wait_until(lambda: [path.name for path in home.iterdir()], "the folder") == [folder]


@pytest.mark.parametrize("written, complaint", [
    (b"data-dir = a\n\ndata-dir = b\n", r"line 3 of \S+ sets 'data-dir' again, after line 1 "),
    (b"# first\ndata-dir =\n", r"line 2 of \S+ is not NAME = VALUE"),
    (b'zone = "a" b\n', r"line 1 of \S+ is not NAME = VALUE"),
    (b"[server]\n", r"line 1 of \S+ is not NAME = VALUE"),
    (b"zone = a\nmemory = lots\n", r"line 2 of \S+ is wrong: --memory: 'lots' is not a size"),
    (b"threads = 0\n", r"line 1 of \S+ is wrong: --threads"),
    ("zone =\u00a0a\n".encode(), r"line 1 of \S+ has a no-break space"),
    ("zone = a\r\n".encode("utf-16"), r"line 1 of \S+ has a zero byte, as text in UTF-16 does"),
    (b"zone = " + b"a" * 10**5, r"line 1 of \S+ has over 4 KiB"),
    (b"#" * 2 * 10**6, r"it has over 1 MiB"),
    (b'data-dir = ""\n', r"line 1 of \S+ has an empty value"),
], ids=range(11))
def test_a_bad_setting_is_refused_with_its_line(tmp_path, written, complaint):
    config = tmp_path / "server.conf"
    config.write_bytes(written)
    done = run_gimbal("server", "--name", "s1", "--coordinators", "127.0.0.1:1", "--config", config)
    assert done.returncode == 2 and re.search(complaint, done.stderr), done.stderr


def test_users_as_windows_saves_them_can_log_in_and_a_bad_reload_names_its_line(new_cluster,
                                                                                tmp_path):
    users = tmp_path / "users"
    users.write_bytes("\ufefffirst read-write one\r\nsecond read-only two\r\n".encode())
    server = restart_with(lone_server(new_cluster), "--users-file", users)

    def logs_in(*login):
        try:
            with Connection(server.port) as connection:
                return connection.call("AUTH", *login) == "OK"
        except ConnectionError:
            return False
    wait_until(lambda: logs_in("first", "one") and logs_in("second", "two"), "both to log in")

    users.write_text("first read-write one\nsecond read-only three\u200b\n")
    server.signal(signal.SIGHUP)
    wait_until(lambda: re.search(r"line 2 of \S+ has a zero-width space", server.log()), "the line")
    assert logs_in("second", "two") and "three" not in server.log()


def limited_to(mib):
    """Only the files that show a limit; no real control group is touched."""
    return in_private_mounts(
        "mount -t tmpfs none /sys/fs/cgroup; cd /sys/fs/cgroup; mkdir memory; "
        f"echo {mib << 20} | tee memory.max > memory/memory.limit_in_bytes")


@pytest.mark.parametrize("limit, budget", [(512, 320), (2000, 1600)])
def test_the_default_memory_fits_the_control_groups_limit(new_cluster, limit, budget):
    server = restart_with(lone_server(new_cluster), without=["--memory"], before=limited_to(limit))
    wait_until(lambda: f"1 threads, {budget} MiB" in server.log(), "the budget")


@pytest.mark.parametrize("files", [
    f"echo max > memory.max; echo {512 << 20} > memory.high",
    f"echo {1 << 62} > memory.limit_in_bytes; "
    f"printf 'cache 0\\nhierarchical_memory_limit {512 << 20}\\n' > memory.stat",
], ids=["memory.high", "a hidden parent"])
def test_the_default_memory_fits_the_less_obvious_limits(new_cluster, files):
    mounts = in_private_mounts("mount -t tmpfs none /sys/fs/cgroup; cd /sys/fs/cgroup; "
                               f"mkdir memory; {files}; cp memory.* memory")
    server = restart_with(lone_server(new_cluster), without=["--memory"], before=mounts)
    wait_until(lambda: "1 threads, 320 MiB" in server.log(), "the budget")


@pytest.mark.parametrize("before, memory, complaint", [
    (limited_to(512), "513M", "its control group allows 512 MiB. Give at most 320M"),
    ([], "900T", "this machine has"),
    (["prlimit", f"--as={1 << 30}"], "1G", "Lift `ulimit -v`"),
], ids=["group", "machine", "addresses"])
def test_memory_that_does_not_exist_is_refused(new_cluster, before, memory, complaint):
    server = restart_with(lone_server(new_cluster), "--memory", memory, without=["--memory"],
                          before=before)
    assert server.wait() == 2 and complaint in server.log()


def test_records_are_left_out_of_core_dumps(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    load(cluster.client(), (0, 99), 600, value_bytes=100_000)
    maps = Path(f"/proc/{cluster['s1'].pid}/smaps").read_text()
    regions = re.findall(r"Rss: +(\d+) kB.*?VmFlags:(.*?)\n", maps, re.S)
    left_out = [int(kib) for kib, flags in regions if " dd" in flags]
    assert sum(left_out) * 1024 >= 600 * 100_000


def test_systemd_hears_that_a_server_is_ready_and_that_it_needs_longer_to_stop(new_cluster):
    cluster = new_cluster(servers=0, init=False, disks=False)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        name = f"gimbal-test-notify-{cluster.ports.first}"
        systemd.bind("\0" + name)
        systemd.settimeout(60)
        cluster.environment["NOTIFY_SOCKET"] = "@" + name
        server = cluster.add_server()
        cluster.environment.clear()
        assert systemd.recv(100) == b"READY=1"
        cluster.add_server()
        cluster.add_server()
        cluster.init()
        server.terminate()  # It stays, since no other server can take its copies.
        for _ in range(2):
            assert re.fullmatch(rb"STOPPING=1\nEXTEND_TIMEOUT_USEC=\d{8}", systemd.recv(100))


def name_the_coordinators(cluster, hosts_file, servers):
    port = cluster["c1"].port
    for _ in range(servers):
        restart_with(cluster.add_server(), "--coordinators", f"coordinators.test:{port}",
                     without=["--coordinators"],
                     before=in_private_mounts(f"mount --bind {hosts_file} /etc/hosts"))
    cluster.wait_for(lambda status: len(servers_up(status)) == servers, "the servers")


def publish(hosts_file, *addresses):
    hosts_file.write_text("".join(f"{address} coordinators.test\n" for address in addresses))


def reach(status):
    return {server["coordinators_reached"] for server in status["servers"]
            if server["state"] == "up"}


def add_coordinator_at(cluster, address):
    coordinator = restart_with(cluster.add_coordinator(), "--host", address,
                               "--port", cluster["c1"].port, without=["--port"])
    coordinator.address = f"{address}:{cluster['c1'].port}"


def test_one_name_stands_for_every_coordinator_as_they_come_and_go(new_cluster, tmp_path):
    cluster, hosts = new_cluster(servers=0, init=False, disks=False), tmp_path / "hosts"
    publish(hosts, "127.0.0.1")
    name_the_coordinators(cluster, hosts, servers=4)
    cluster.init()
    records = load(cluster.client(), (0, 16383), 500)
    assert "only one coordinator is in reach of s" in cluster.gimbal("status").stdout

    add_coordinator_at(cluster, "127.0.0.2")
    add_coordinator_at(cluster, "127.0.0.3")
    publish(hosts, "127.0.0.1", "127.0.0.2", "127.0.0.3")
    cluster.wait_for(lambda status: reach(status) == {3}, "all three to be reached")
    assert "only one coordinator" not in cluster.gimbal("status").stdout

    cluster["c1"].kill()
    cluster["s4"].kill()
    cluster.wait_for(lambda status: "s4" not in servers_up(status) and status["healthy"], "repair")
    assert_holds(cluster.client(), records)


def test_a_coordinator_with_two_addresses_keeps_its_servers(new_cluster, tmp_path):
    cluster, hosts = new_cluster(servers=0, init=False, disks=False), tmp_path / "hosts"
    network = ["--bind", "0.0.0.0", "--insecure"]
    publish(hosts, "127.0.0.1", "127.0.0.2")
    restart_with(cluster["c1"], *network)
    name_the_coordinators(cluster, hosts, servers=3)
    cluster.init()

    def connections():
        rows = [row.split() for row in Path("/proc/net/tcp").read_text().splitlines()]
        return {row[2] for row in rows
                if row[1].endswith(f":{cluster['c1'].port + 1:04X}") and row[3] == "01"}
    first = wait_until(lambda: len(found := connections()) == 6 and found, "two from each server")
    time.sleep(1)
    assert connections() == first and cluster.status()["healthy"]


def test_a_server_is_reached_at_whichever_address_of_its_host_it_has(new_cluster, tmp_path):
    cluster, hosts = new_cluster(servers=3, init=False, disks=False), tmp_path / "hosts"
    # Each listens on the lowest, and everybody first dials the highest.
    hosts.write_text("".join(f"127.0.0.{last} s{index}.test\n"
                             for index in (1, 2, 3) for last in (7, 6, 5)))
    mounted = in_private_mounts(f"mount --bind {hosts} /etc/hosts")
    restart_with(cluster["c1"], before=mounted)
    for server in cluster.servers:
        restart_with(server, "--host", f"{server.name}.test", before=mounted)
    cluster.wait_for(lambda status: sum(".test:" in server["address"] and server["state"] == "up"
                                        for server in status["servers"]) == 3, "the servers")
    cluster.init()

    def all_three_have_a_write():
        port = cluster[cluster.tablet(0)["owner"]].port
        with Connection(port, socket.create_connection(("127.0.0.5", port))) as owner:
            return owner.call("SET", key_in(0), "v") == "OK"
    wait_until(all_three_have_a_write)


def test_the_documented_authority_passes_strict_checks_and_tls_ends_cleanly(new_cluster, tmp_path):
    """Python 3.13 checks as strictly by default."""
    manual = (Path(__file__).parents[1] / "docs/installing.md").read_text()
    steps = re.search(r"```sh\n(certify=.*?)```", manual, re.S)[1].replace("10.0.0.1", "127.0.0.1")
    subprocess.run(["sh", "-ec", steps], cwd=tmp_path, check=True, capture_output=True)
    tls = ["--tls-cert", tmp_path / "host.pem", "--tls-key", tmp_path / "host.key",
           "--tls-ca", tmp_path / "ca.pem"]
    cluster = new_cluster(servers=3, disks=False)
    proxy, server = cluster.add_proxy(*tls), cluster.add_server(*tls)
    context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF

    def last_words(port, request):
        with contextlib.suppress(ConnectionRefusedError), context.wrap_socket(
                socket.create_connection(("127.0.0.1", port)), server_hostname="127.0.0.1",
                suppress_ragged_eofs=False) as stream:
            stream.sendall(request)
            return stream.makefile("rb").read()
    for port in (server.port, proxy.port):
        assert wait_until(lambda: last_words(port, b"QUIT\r\n")) == b"+OK\r\n"
    assert last_words(cluster.http_port(server.name), b"GET /healthz HTTP/1.1\r\n\r\n").endswith(
        b"alive\n")
