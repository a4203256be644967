"""Servers' disks: clean and unclean restarts, and damaged, old, foreign and failing files."""

import contextlib
import os
import resource
import shutil
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Client, known_issue, members, promise, run_gimbal, wait_until, within

KEYS = 20_000


def write(cluster, value, keys=range(KEYS), server="s1"):
    """Returns the highest version."""
    replies = cluster.client(server).pipeline([("SETV", f"k{i}", value) for i in keys])
    assert all(isinstance(reply, int) for reply in replies), set(map(str, replies[:50]))
    return max(replies)


def values(cluster, keys=range(KEYS)):
    return set(cluster.client().pipeline([("GET", f"k{i}") for i in keys]))


def logs_of(cluster, name):
    return sorted((cluster.folder / name).glob("shard-*/*.log"))


def wait_on_disk(cluster, value, count=KEYS):
    def saved():
        with contextlib.suppress(FileNotFoundError):
            files = [file for server in cluster.servers for file in logs_of(cluster, server.name)]
            return sum(file.read_bytes().count(value.encode()) for file in files) >= 3 * count
    wait_until(saved, "the disks")


def shut_down(cluster):
    assert len(cluster.admin("shutdown")["saved"]) == len(cluster.servers)
    assert [server.wait() for server in cluster.servers] == [0] * len(cluster.servers)
    assert not any("stopping at once" in server.log() for server in cluster.servers)


def crash(processes):
    """All at one moment, so that no repair comes between."""
    for process in processes:
        process.pause()
    for process in processes:
        process.kill()


def start(processes):
    for process in processes:
        process.start()


def wait_unavailable(cluster):
    cluster.wait_admitted()
    return cluster.wait_for(
        lambda status: all(server["state"] == "up" for server in status["servers"])
        and all(t["state"] == "unavailable" for t in status["tablets"])
        and all(server["disk"]["present"] for server in status["servers"]), "the slots to be given up")


def recover(cluster):
    wait_until(lambda: cluster.gimbal("recover").returncode == 0, "the recovery")
    cluster.wait_settled()


def alarms(cluster, name):
    return " ".join(cluster.server_status(name)["disk"]["alarms"])


def keep(cluster, name, label):
    shutil.copytree(cluster.folder / name, cluster.folder / f"{name}.{label}")


def put_back(cluster, name, label=None):
    shutil.rmtree(cluster.folder / name)
    if label:
        shutil.copytree(cluster.folder / f"{name}.{label}", cluster.folder / name)


class Counters:
    """Raises some counters until the cluster goes away, and remembers what was acknowledged when."""

    def __init__(self, cluster):
        self.keys = [f"counter{i}" for i in range(200)]
        self.rounds = []
        self._thread = threading.Thread(target=self._run, args=[Client(cluster["s1"].port)])
        self._thread.start()
        wait_until(lambda: len(self.rounds) > 20, "some load")

    def _run(self, client):
        with contextlib.suppress(OSError), contextlib.closing(client):
            while True:
                replies = client.pipeline([("INCR", key) for key in self.keys])
                self.rounds.append((time.monotonic(), replies))

    def acknowledged(self, before=float("inf")):
        self._thread.join()
        rounds = [replies for at, replies in self.rounds if at <= before]
        return [max(n for n in column if isinstance(n, int)) for column in zip(*rounds)]

    def read(self, cluster):
        return [int(n) for n in cluster.client().pipeline([("GET", key) for key in self.keys])]


def test_a_server_that_a_cancelled_move_left_empty_shuts_down(cluster):
    write(cluster, "x" * 2000)
    cluster.admin("drain", "s5")
    cluster.admin("drain", "s5", "--cancel")
    move = cluster.admin("move", "0-16383", "--to", "s5", "--copy-first", "--max-rate", "3M", "--no-wait")
    wait_until(lambda: any(server["name"] == "s5" and server["records"] > KEYS // 4 for server in cluster.status()["servers"]),
               "a part of the copy")
    cluster.admin("cancel", move["id"])
    cluster.wait_settled()
    shut_down(cluster)


def test_shutdown_under_load_in_mid_move_loses_nothing(cluster):
    write(cluster, "x" * 200)
    cluster.client().pipeline([("DEL", f"k{i}") for i in range(0, KEYS, 2)])
    once = cluster.client().call("SETV", "once", 1, "ONCE", 7, 1)
    counters = Counters(cluster)
    cluster.admin("move", "0-4000", "--to", "s5", "--max-rate", "20K", "--no-wait", "--ownership-first")
    shut_down(cluster)
    crash(cluster.coordinators + cluster.etcd)

    start(cluster.processes)
    cluster.wait_settled()
    for now, acknowledged in zip(counters.read(cluster), counters.acknowledged()):
        assert acknowledged <= now <= acknowledged + 1
    assert values(cluster, range(0, KEYS, 2)) == {None}
    assert values(cluster, range(1, KEYS, 2)) == {"x" * 200}
    assert cluster.client().call("SETV", "once", 2, "ONCE", 7, 1) == once
    cluster.assert_copies_identical()


@pytest.mark.sanitized
def test_a_clean_restart_keeps_every_copy_where_it_was(cluster):
    write(cluster, "v")
    layout = lambda: [(t["slots"], t["owner"], t["backups"]) for t in cluster.wait_settled()["tablets"]]
    before = layout()
    for _ in range(2):
        shut_down(cluster)
        start(cluster.servers)
        cluster.wait_for(lambda s: all(x["state"] == "up" for x in s["servers"]), "the restart")
        assert layout() == before
    assert values(cluster) == {"v"}
    assert sum(server["records"] for server in cluster.status()["servers"]) == 3 * KEYS


def test_one_clean_disk_of_three_is_enough_whatever_the_others_are(new_cluster):
    cluster = new_cluster(servers=3)
    write(cluster, "old")
    shut_down(cluster)
    keep(cluster, "s1", "old")
    start(cluster.servers)
    cluster.wait_settled()
    write(cluster, "new")
    shut_down(cluster)

    put_back(cluster, "s1", "old")
    put_back(cluster, "s2")
    start(cluster.servers)
    cluster.wait_settled()
    assert values(cluster) == {"new"}
    cluster.assert_copies_identical()


def test_after_a_full_kill_under_load_slots_wait_for_recover(cluster):
    issued = write(cluster, "settled-value")
    counters = Counters(cluster)
    checkpoint = time.monotonic()
    write(cluster, "marker-value", range(KEYS, 2 * KEYS))
    wait_on_disk(cluster, "marker-value")
    crash(cluster.processes)

    start(cluster.processes)
    status = wait_unavailable(cluster)
    assert all(len({d["server"] for d in t["disks"]}) == 3 for t in status["tablets"])
    assert "gimbal recover" in cluster.gimbal("status").stdout
    assert cluster.connect("s1").call("GET", "k1").code == "CLUSTERDOWN"

    recover(cluster)
    assert values(cluster) == {"settled-value"}
    for now, safe, last in zip(counters.read(cluster), counters.acknowledged(checkpoint), counters.acknowledged()):
        assert safe <= now <= last + 1
    assert min(cluster.client().pipeline([("SETV", f"k{i}", 1) for i in range(KEYS)])) > issued
    cluster.assert_copies_identical()
    wait_until(lambda: sum(s["records"] for s in cluster.status()["servers"]) == 3 * (2 * KEYS + 200),
               "the loaded copies to be freed")


@pytest.mark.parametrize("crashing", [["s1"], ["s1", "s2", "s3", "s4"]])
def test_a_restart_needs_no_room_for_a_second_copy_of_everything(new_cluster, crashing):
    cluster = new_cluster(servers=4, threads=2, memory="64M")
    keys, value = range(50_000), "most-of-the-memory" + "." * 1000
    write(cluster, value, keys)
    wait_on_disk(cluster, value, len(keys))
    assert all(s["memory_used"] > 0.55 * s["memory_budget"] for s in cluster.status()["servers"])
    crash([cluster[name] for name in crashing])
    start(cluster[name] for name in crashing)
    if len(crashing) > 2:
        wait_unavailable(cluster)
        recover(cluster)
    cluster.wait_for(lambda status: all(s["disk"]["records_loaded"] for s in status["servers"]
                                        if s["name"] in crashing), "the restart")
    cluster.assert_copies_identical()
    assert values(cluster, keys) == {value}


def test_a_server_whose_files_do_not_fit_says_so_and_changes_nothing(new_cluster):
    cluster = new_cluster(servers=3, threads=2, memory="128M")
    keys, value = range(700), "v" * 100_000
    write(cluster, value, keys)
    shut_down(cluster)
    server, files = cluster["s1"], {file: file.stat().st_size for file in logs_of(cluster, "s1")}
    enough = server.command
    server.command = ["32M" if word == "128M" else word for word in enough]
    assert server.start().wait() == 1
    assert "does not fit in --memory of 32 MiB" in server.log()
    assert files == {file: file.stat().st_size for file in logs_of(cluster, "s1")}

    server.command = enough
    start(cluster.servers)
    cluster.wait_settled()
    assert values(cluster, keys) == {value}


def test_recover_takes_the_newest_of_an_old_an_older_and_an_empty_disk(new_cluster):
    cluster = new_cluster(servers=3)
    for name, value in (("s1", "older-value"), ("s2", "newer-value")):
        write(cluster, value)
        wait_on_disk(cluster, value)
        keep(cluster, name, "then")
    crash(cluster.servers)
    put_back(cluster, "s1", "then")
    put_back(cluster, "s2", "then")
    put_back(cluster, "s3")

    start([cluster["s1"], cluster["s3"]])
    assert cluster.gimbal("recover").returncode == 1
    cluster["s2"].start()
    wait_unavailable(cluster)
    recover(cluster)
    assert values(cluster) == {"newer-value"}
    cluster.assert_copies_identical()


def test_a_recovery_fills_a_server_whose_disk_is_empty(new_cluster):
    cluster = new_cluster(servers=3)
    write(cluster, "saved-value")
    wait_on_disk(cluster, "saved-value")
    crash(cluster.servers)
    put_back(cluster, "s3")
    start(cluster.servers)
    wait_unavailable(cluster)
    recover(cluster)
    assert values(cluster) == {"saved-value"}
    cluster.assert_copies_identical()


def test_recover_prefers_a_newer_crashed_disk_to_older_ones_of_any_kind(new_cluster):
    """Each server owns some tablets, so the newest disk is an owner's for some and a backup's for others."""
    cluster = new_cluster(servers=3)
    write(cluster, "clean-value")
    shut_down(cluster)
    keep(cluster, "s1", "then")
    start(cluster.servers)
    cluster.wait_settled()
    write(cluster, "older-value")
    wait_on_disk(cluster, "older-value")
    keep(cluster, "s2", "then")
    cluster.client().pipeline([("DEL", f"k{i}") for i in range(0, KEYS, 2)])
    write(cluster, "newer-value", range(1, KEYS, 2))
    write(cluster, "marker-value", range(KEYS, 2 * KEYS))
    wait_on_disk(cluster, "marker-value")
    crash(cluster.servers)
    put_back(cluster, "s1", "then")
    put_back(cluster, "s2", "then")

    start(cluster.servers)
    wait_unavailable(cluster)
    recover(cluster)
    assert values(cluster, range(0, KEYS, 2)) == {None}
    assert values(cluster, range(1, KEYS, 2)) == {"newer-value"}
    cluster.assert_copies_identical()


def test_disks_of_an_earlier_clean_stop_are_kept_but_never_served_unasked(new_cluster):
    cluster = new_cluster(servers=3)
    write(cluster, "old")
    shut_down(cluster)
    for server in cluster.servers:
        keep(cluster, server.name, "old")
    start(cluster.servers)
    cluster.wait_settled()
    write(cluster, "new")
    shut_down(cluster)
    for server in cluster.servers:
        put_back(cluster, server.name, "old")

    start(cluster.servers)
    wait_unavailable(cluster)
    assert cluster.connect("s1").call("GET", "k1").code == "CLUSTERDOWN"
    watch, *_, done = cluster.connect("s1").pipeline([("WATCH", "k1"), ("MULTI",), ("SET", "k1", 1), ("EXEC",)])
    assert str(watch).startswith("CLUSTERDOWN") and done is None
    assert "only old" in cluster.gimbal("recover").stderr
    cluster.admin("accept-loss", "0-16383")
    cluster.wait_settled()
    assert values(cluster) == {"old"}


def test_a_move_to_new_servers_is_on_their_disks_when_it_ends(new_cluster):
    cluster = new_cluster(servers=6)
    write(cluster, "moved-value")
    wait_on_disk(cluster, "moved-value")
    tablet = cluster.tablet(0)
    cluster.admin("move", "{}-{}".format(*tablet["slots"]), "--to", cluster.outsiders(tablet)[0], "--new-backups")
    crash(cluster.servers)
    start(cluster.servers)
    wait_unavailable(cluster)
    recover(cluster)
    assert values(cluster) == {"moved-value"}


def flip(file):
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)
    return file, "is corrupt"


def truncate(file):
    file.write_bytes(file.read_bytes()[:-7])
    return file, "is cut short"


def plant_foreign(file):
    theirs = next(file.parents[2].glob("s2/shard-0*/*.log"))
    return shutil.copy(theirs, file.parent), "is foreign"


def overwrite_with_foreign(file):
    return shutil.copy(next(file.parents[2].glob("s2/shard-0*/*.log")), file), "has foreign data"


@pytest.mark.parametrize("damage", [flip, truncate, plant_foreign, overwrite_with_foreign])
def test_a_bad_file_is_named_and_its_copies_are_refilled(new_cluster, damage):
    cluster = new_cluster(servers=3)
    write(cluster, "first")
    write(cluster, "second")
    shut_down(cluster)
    file, complaint = damage(logs_of(cluster, "s1")[0])

    start(cluster.servers)
    cluster.wait_settled()
    assert f"{file} {complaint}" in alarms(cluster, "s1")
    assert values(cluster) == {"second"}
    cluster.assert_copies_identical()


def make_unreadable(cluster):
    """Even root cannot read through a link that leads nowhere, as to a disk that is not mounted."""
    file, away = logs_of(cluster, "s1")[0], cluster.folder / "away"
    file.rename(away)
    file.symlink_to(cluster.folder / "nowhere")
    return f"cannot read {file}", lambda: away.rename(file)


def swap(first, second):
    between = first.with_name("between")
    for source, target in (first, between), (second, first), (between, second):
        source.rename(target)
    return lambda: swap(first, second)


def swap_servers(cluster):
    return "has the files of server s2", swap(cluster.folder / "s1", cluster.folder / "s2")


def swap_shards(cluster):
    return "has the files of shard 1 of server s1", swap(*cluster.folder.glob("s1/shard-*"))


def test_a_server_refuses_files_that_it_cannot_read_or_that_are_not_its_own(new_cluster):
    cluster = new_cluster(servers=3, threads=2)
    write(cluster, "only-copy", range(1000))
    shut_down(cluster)
    files = lambda: {file: file.lstat().st_size for file in cluster.folder.glob("s[12]/*/*")}
    for mishap in make_unreadable, swap_servers, swap_shards:
        error, mend = mishap(cluster)
        before = files()
        assert cluster["s1"].start().wait() == 1
        assert error in cluster["s1"].log()
        assert files() == before
        mend()
    put_back(cluster, "s2")
    put_back(cluster, "s3")
    start(cluster.servers)
    cluster.wait_settled()
    assert values(cluster, range(1000)) == {"only-copy"}


def test_another_clusters_folder_is_set_aside(new_cluster):
    theirs, ours = new_cluster(servers=3), new_cluster(servers=3)
    write(theirs, "theirs", range(2 * KEYS))
    write(ours, "ours")
    shut_down(theirs)
    shut_down(ours)
    shutil.rmtree(ours.folder / "s1")
    shutil.copytree(theirs.folder / "s1", ours.folder / "s1")

    start(ours.servers)
    ours.wait_settled()
    assert "another cluster" in alarms(ours, "s1")
    assert values(ours, range(2 * KEYS)) == {"ours", None}
    ours.assert_copies_identical()
    wait_until(lambda: list(ours.folder.glob("s1/*/set-aside/*.log")), "the files to be kept")


def assert_disk_alone_holds(cluster, name, value):
    shut_down(cluster)
    for server in cluster.servers:
        if server.name != name:
            put_back(cluster, server.name)
    start(cluster.servers)
    cluster.wait_settled()
    assert values(cluster) == {value}


def test_a_full_disk_raises_an_alarm_stalls_nothing_and_catches_up(new_cluster):
    cluster = new_cluster(servers=3)
    write(cluster, "before")
    resource.prlimit(cluster["s1"].pid, resource.RLIMIT_FSIZE, (1000, resource.RLIM_INFINITY))
    write(cluster, "during")
    wait_until(lambda: "File too large" in alarms(cluster, "s1"), "the alarm")
    write(cluster, "still")
    assert "s1 says that the disk" in cluster.gimbal("shutdown").stderr

    resource.prlimit(cluster["s1"].pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    wait_until(lambda: not alarms(cluster, "s1"), "the alarm to end")
    assert_disk_alone_holds(cluster, "s1", "still")


def test_a_leaver_whose_disk_fills_up_stays_until_it_has_saved(new_cluster):
    cluster = new_cluster(servers=3)
    write(cluster, "precious")
    wait_on_disk(cluster, "precious")
    leaver = cluster["s1"]
    # The limit leaves room for its log, and nothing is written to the disk until it stops.
    resource.prlimit(leaver.pid, resource.RLIMIT_FSIZE, (50_000, resource.RLIM_INFINITY))
    leaver.terminate()
    wait_until(lambda: "it stays, because its disk has not saved" in leaver.log(), "the refusal")
    for other in cluster.servers[1:]:
        other.kill()
        put_back(cluster, other.name)
    resource.prlimit(leaver.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    assert leaver.wait() == 0

    start(cluster.servers)
    cluster.wait_settled()
    assert values(cluster) == {"precious"}


def test_a_hung_disk_raises_an_alarm_stalls_nothing_and_catches_up(new_cluster):
    cluster = new_cluster(servers=3)
    with cluster["s1"].thread_stopped("disk"):
        write(cluster, "queued")
        wait_until(lambda: "the disk is slow" in alarms(cluster, "s1"), "the alarm")
        before = cluster["s1"].resident_bytes()
        for _ in range(30):
            write(cluster, "x" * 100_000, range(100))
        assert cluster["s1"].resident_bytes() - before < 200 << 20
        write(cluster, "left out")
    wait_until(lambda: not alarms(cluster, "s1"), "the alarm to end")
    assert_disk_alone_holds(cluster, "s1", "left out")


def test_a_shutdown_waits_for_a_disk_that_is_only_behind(new_cluster):
    cluster = new_cluster(servers=3)
    with ThreadPoolExecutor() as pool:
        with cluster["s1"].thread_stopped("disk"):
            write(cluster, "queued", range(100))
            wait_until(lambda: "the disk is slow" in alarms(cluster, "s1"), "the alarm")
            stopped = pool.submit(shut_down, cluster)
            time.sleep(1)
        stopped.result()


def test_a_lone_write_is_in_every_members_file_within_a_second(new_cluster):
    cluster = new_cluster(servers=3)

    def is_prompt():
        value = f"written at {time.monotonic()}"
        write(cluster, value, [0])
        began = time.monotonic()
        wait_on_disk(cluster, value, 1)
        return time.monotonic() - began < 1

    wait_until(is_prompt, "a second in which the machine is not too busy")


def test_the_files_stay_bounded_under_overwrites(new_cluster):
    cluster = new_cluster(servers=3)
    for turn in range(200):
        write(cluster, f"{turn:03}" * 3400, range(100))
    size = lambda: sum(file.stat().st_size for file in logs_of(cluster, "s1"))
    shut_down(cluster)
    assert size() < 80 << 20
    start(cluster.servers)
    cluster.wait_settled()
    assert values(cluster, range(100)) == {"199" * 3400}


def test_a_folder_in_use_or_of_other_threads_is_refused(new_cluster):
    cluster = new_cluster(servers=3)
    write(cluster, "v", range(100))
    other = lambda threads: run_gimbal(
        "server", "--name", "s1", "--port", cluster.ports.take(6), "--coordinators", cluster.at,
        "--threads", threads, "--data-dir", cluster.folder / "s1").stderr
    assert "another server has it" in other(1)
    shut_down(cluster)
    assert "--threads 1" in other(2)


@pytest.mark.parametrize("mishap", ["emptied", "rolled back"])
def test_the_way_back_when_etcd_has_lost_its_data(new_cluster, mishap):
    cluster = new_cluster(servers=4)
    control = cluster.coordinators + cluster.etcd
    crash(control)
    keep(cluster, "etcd1", "early")
    start(control)
    cluster.admin("move", "0-5000", "--to", "s4")
    issued = write(cluster, "precious")
    crash(control)
    put_back(cluster, "etcd1", "early" if mishap == "rolled back" else None)
    start(control)
    refusal = lambda *command: cluster.gimbal(*command).stderr
    wait_until(lambda: mishap in refusal("status"), "the refusal")
    assert mishap in refusal("move", "0-100", "--to", "s1")
    assert values(cluster) == {"precious"}

    # Restarted servers have only their disks to tell them.
    for process in cluster.servers + cluster.coordinators:
        assert process.kill(signal.SIGTERM) == 0
    start(cluster.servers + cluster.coordinators)
    wait_until(lambda: ("does not know" if mishap == "emptied" else mishap) in refusal("init", "--servers", 4),
               "the refusal")

    for process in cluster.servers + control:
        process.kill(signal.SIGTERM)
    put_back(cluster, "etcd1")
    start(cluster.processes)
    cluster.wait_for(lambda status: sum(s["state"] == "up" and s["records"] > 0 for s in status["servers"]) == 4,
                     "the servers")
    assert "run `gimbal recover`" in cluster.gimbal("status").stdout
    assert "has loaded data" in refusal("drain", "s1")
    # Nearly every slot has a cut of its own. The coordinator does nothing else while it weighs them.
    used = cluster["c1"].cpu_seconds()
    recover(cluster)
    assert cluster["c1"].cpu_seconds() - used < 2
    assert values(cluster) == {"precious"}
    assert min(cluster.client().pipeline([("SETV", f"k{i}", 1) for i in range(KEYS)])) > issued
    cluster.assert_copies_identical()


def test_a_cold_start_leaves_each_primary_only_its_own_slots(new_cluster):
    cluster = new_cluster(servers=4)
    write(cluster, "v", range(1000))
    shut_down(cluster)
    crash(cluster.coordinators)
    start(cluster.coordinators + cluster.servers[:1])
    cluster.wait_for(lambda status: status["servers"][0]["disk"]["present"], "the first server")
    start(cluster.servers[1:])
    cluster.wait_admitted()
    cluster.wait_settled()
    wait_until(lambda: cluster.connect("s1").call("FLUSHALL") == "OK", "the flush")
    assert values(cluster, range(1000)) == {"v", None}


def test_a_server_lets_no_client_in_while_it_loads(new_cluster):
    cluster = new_cluster()
    write(cluster, "saved", range(100))
    wait_on_disk(cluster, "saved", 100)
    server = cluster["s1"]
    server.kill()
    # Opening a pipe that nobody writes to stands in for a load that takes minutes.
    for file in logs_of(cluster, "s1"):
        file.unlink()
        os.mkfifo(file)
    starts = server.log().count("serving at")
    server.start()
    wait_until(lambda: server.log().count("serving at") > starts, "the server to take its ports")
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(("127.0.0.1", server.port))


@known_issue("journal/bugs/bug-a-proxy-without-a-seed-misses-a-rebuilt-map.md")
def test_a_proxy_whose_only_seed_is_gone_finds_a_rebuilt_cluster(new_cluster):
    cluster = new_cluster(servers=4)
    proxy = cluster.connect(cluster.add_proxy(seeds=[cluster["s4"]]).name)
    assert proxy.call("SET", "k", "v") == "OK"
    cluster["s4"].kill()
    cluster.wait_for(lambda status: all("s4" not in members(tablet) for tablet in status["tablets"]), "the repair")
    cluster.wait_saved()
    rest = cluster.servers[:3] + cluster.coordinators + cluster.etcd
    crash(rest)
    put_back(cluster, "etcd1")
    start(rest)
    cluster.wait_for(lambda status: sum(server["state"] == "up" for server in status["servers"]) == 3, "the servers")
    recover(cluster)
    promise(within(5, lambda: proxy.call("GET", "k") == "v"), "the proxy serves nothing")
