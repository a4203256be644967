"""Every way to move slots, under writes and deletes whose answers are checked."""

import os
import random
import re
import resource
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import GIMBAL, Cluster, Traffic, assert_holds, load, members, wait_until

# Inside the first tablet, so that a move must split it at both ends.
SLOTS = (10, 209)
RANGE = "10-209"
RECORDS = 10_000


def assert_moved(cluster, records, slots, owner):
    cluster.assert_copies_identical(*slots)
    for tablet in cluster.tablets(*slots):
        assert (tablet["owner"], tablet["filling"], tablet["donors"]) == (owner, [], [])
    assert_holds(cluster.client(), records)


@pytest.mark.parametrize("flags", [
    ["--ownership-first"], ["--through-backups"], ["--copy-first"], ["--ownership-first", "--new-backups"],
    ["--through-backups", "--new-backups"]], ids=str)
@pytest.mark.sanitized
def test_a_move_under_traffic(new_cluster, flags):
    cluster = new_cluster(servers=6, threads=2)
    before = cluster.tablet(SLOTS[0])
    target = cluster.outsiders(before)[0]
    records = load(cluster.client(), SLOTS, RECORDS)

    with Traffic(cluster.client(), records):
        result = cluster.admin("move", RANGE, "--to", target, "--max-rate", "2M", *flags)

    assert result["bytes"] > 0 and result["records"] > 0 and result["handover_ms"] > 0
    assert (result["priority_keys"] == 0) == ("--ownership-first" not in flags)
    assert "--" + result["way"] == flags[0] and 0 < result["copy_seconds"] <= result["seconds"]
    assert_moved(cluster, records, SLOTS, target)
    for tablet in cluster.tablets(*SLOTS):
        kept = set() if "--new-backups" in flags else set(before["backups"])
        assert set(members(tablet)) & set(members(before)) == kept
    assert cluster.tablet(SLOTS[0] - 1)["owner"] == cluster.tablet(SLOTS[1] + 1)["owner"] == before["owner"]


class WithoutSpareCores(Cluster):
    """Each server sees one core as it starts, and so gives its bulk I/O no thread. Then it gets them all."""

    def add_server(self):
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, [random.choice(list(cores))])
        server = super().add_server()
        os.sched_setaffinity(0, cores)
        wait_until(lambda: "serving at" in server.log(), "the server to start")
        subprocess.run(["taskset", "--all-tasks", "-cp", ",".join(map(str, cores)), str(server.pid)],
                       stdout=subprocess.DEVNULL)


@pytest.mark.sanitized
def test_shards_share_the_bulk_io_when_no_core_is_spare(new_cluster):
    cluster = new_cluster(threads=2, kind=WithoutSpareCores)
    target = cluster.outsiders(cluster.tablet(SLOTS[0]))[0]
    records = load(cluster.client(), SLOTS, RECORDS)
    with Traffic(cluster.client(), records):
        assert cluster.admin("move", RANGE, "--to", target)["records"] > 0
    assert_moved(cluster, records, SLOTS, target)
    threads = Path(f"/proc/{cluster[target].pid}/task").glob("*/comm")
    assert "bulk\n" not in [name.read_text() for name in threads]


def test_a_move_ends_though_the_source_has_no_core_to_give_pages_back_on(cluster):
    tablet = cluster.tablet(SLOTS[0])
    source, target = cluster[tablet["owner"]], cluster.outsiders(tablet)[0]
    load(cluster.client(), SLOTS, 600, value_bytes=100_000)
    with source.thread_stopped("pager"):
        cluster.admin("move", RANGE, "--to", target)
        held_bytes = source.resident_bytes()
    wait_until(lambda: source.resident_bytes() < held_bytes - 20 * 2**20)


def test_a_move_to_a_backup_copies_nothing(cluster):
    before = cluster.tablet(SLOTS[0])
    target = before["backups"][1]
    records = load(cluster.client(), SLOTS, RECORDS)
    with Traffic(cluster.client(), records):
        result = cluster.admin("move", RANGE, "--to", target)
    assert result["bytes"] == result["priority_pulls"] == 0
    assert_moved(cluster, records, SLOTS, target)
    assert set(members(cluster.tablet(SLOTS[0]))) == set(members(before))


def test_every_slot_can_move_to_one_server(cluster):
    records = load(cluster.client(), (0, 16383), 30_000)
    with Traffic(cluster.client(), records):
        cluster.admin("move", "0-16383", "--to", "s3")
    assert_moved(cluster, records, (0, 16383), "s3")


def test_a_move_spreads_over_the_targets_shards(cluster):
    target = cluster.outsiders(cluster.tablet(SLOTS[0]))[0]
    load(cluster.client(), SLOTS, RECORDS)
    cluster.admin("move", RANGE, "--to", target)
    ports = {members[0][1] for first, last, _, members, *_ in cluster.connect(target).call("GIMBAL", "MAP")[1]
             if first <= SLOTS[1] and SLOTS[0] <= last}
    assert ports == {cluster[target].port, cluster[target].port + 1}


def test_max_rate_holds_a_move_back(cluster):
    target = cluster.outsiders(cluster.tablet(SLOTS[0]))[0]
    load(cluster.client(), SLOTS, RECORDS)
    result = cluster.admin("move", RANGE, "--to", target, "--max-rate", "1M")
    assert result["records"] == RECORDS
    assert result["bytes"] / result["seconds"] < 1.1 * 2**20


@pytest.mark.parametrize("back", [True, False], ids=["A-B-A", "A-B-C"])
@pytest.mark.sanitized
def test_a_second_move_before_the_first_has_finished(cluster, back):
    before = cluster.tablet(SLOTS[0])
    second, third = cluster.outsiders(before)
    last = before["owner"] if back else third
    records = load(cluster.client(), SLOTS, RECORDS)

    with Traffic(cluster.client(), records) as traffic:
        cluster.admin("move", RANGE, "--to", second, "--max-rate", "20K", "--no-wait", "--ownership-first")
        traffic.let_run(20)
        tablet = cluster.tablet(SLOTS[0])
        assert (tablet["state"], tablet["owner"], tablet["filling"]) == ("moving", second, [second])
        assert before["owner"] in tablet["donors"]
        cluster.admin("move", RANGE, "--to", last, "--max-rate", "4M")

    assert_moved(cluster, records, SLOTS, last)


def test_several_moves_at_once(cluster):
    moves = {(first, first + 999): f"s{i + 1}" for i, first in enumerate(range(500, 16_000, 3200))}
    records = {}
    for slots in moves:
        records |= load(cluster.client(), slots, 4000)

    def move(slots):
        cluster.admin("move", "%d-%d" % slots, "--to", moves[slots], "--max-rate", "1M")

    with Traffic(cluster.client(), records), ThreadPoolExecutor(len(moves)) as pool:
        list(pool.map(move, moves))
    for slots, target in moves.items():
        assert_moved(cluster, records, slots, target)


def test_the_sources_memory_goes_back(cluster):
    before = cluster.tablet(SLOTS[0])
    source, size = cluster[before["owner"]], 100 * 2**20
    load(cluster.client(), SLOTS, size // 10_000, value_bytes=10_000)
    wait_until(lambda: cluster.server_status(source.name)["memory_used"] > size, "the report")
    resident = source.resident_bytes()

    cluster.admin("move", RANGE, "--to", cluster.outsiders(before)[0])

    wait_until(lambda: source.resident_bytes() < resident - 0.7 * size, "resident memory to fall")
    wait_until(lambda: cluster.server_status(source.name)["memory_used"] < 0.1 * size, "the report")
    assert cluster.server_status(source.name)["records"] == 0


def test_split_tablets_merge_again(new_cluster):
    cluster = new_cluster()
    before = cluster.tablet(SLOTS[0])
    records = load(cluster.client(), (0, 300), RECORDS)
    with Traffic(cluster.client(), records):
        cluster.admin("move", RANGE, "--to", cluster.outsiders(before)[0])
        assert len(cluster.tablets(*before["slots"])) == 3
        cluster.admin("move", RANGE, "--to", before["owner"])
        wait_until(lambda: len(cluster.tablets(*before["slots"])) == 1, "the merge")
    assert_moved(cluster, records, before["slots"], before["owner"])


def test_interrupting_the_command_does_not_stop_the_move(cluster):
    target = cluster.outsiders(cluster.tablet(SLOTS[0]))[0]
    records = load(cluster.client(), SLOTS, RECORDS)
    wait_until(lambda: cluster.tablet(SLOTS[0])["records"] == RECORDS, "the sizes to be reported")
    command = [GIMBAL, "move", RANGE, "--to", target, "--max-rate", "500K", "--at", cluster.at]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as move:
        assert any("/s" in line and " left" in line for line in move.stderr)
        move.send_signal(signal.SIGINT)
        assert "goes on" in move.stderr.read()
    assert move.returncode == 1
    assert_moved(cluster, records, SLOTS, target)


def test_an_idle_range_passes_ownership_first_and_says_why(cluster):
    load(cluster.client(), SLOTS, RECORDS)
    loaded_at_ms = 1000 * time.time()

    def is_quiet():
        # The list lacks the current second, so at first it may end with the quiet seconds before the load.
        later = [second for second in cluster.http("/v1/latency")["seconds"] if second["at_ms"] > loaded_at_ms]
        return [second["requests"] for second in later[-2:]] == [0, 0]

    wait_until(is_quiet, "two quiet seconds")
    move = cluster.admin("move", RANGE, "--to", cluster.outsiders(cluster.tablet(SLOTS[0]))[0])
    assert (move["way"], move["why"]) == ("ownership-first", "it is the default")
    assert move["p99_us"] == {"before": 0, "during": 0, "after": 0}


@pytest.mark.parametrize("way", ["--ownership-first", "--through-backups", "--copy-first"])
def test_a_cancelled_move_leaves_three_complete_copies_where_they_were(cluster, way):
    before = cluster.tablet(SLOTS[0])
    target = cluster.outsiders(before)[0]
    records = load(cluster.client(), SLOTS, RECORDS)
    command = [GIMBAL, "move", RANGE, "--to", target, way, "--max-rate", "20K", "--at", cluster.at]
    with Traffic(cluster.client(), records), subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as waiting:
        wait_until(lambda: any(move["p99_us"]["during"] for move in cluster.http("/v1/moves")["moves"]), "requests")
        assert cluster.tablet(SLOTS[0])["state"] == "moving"
        move = cluster.admin("cancel", cluster.http("/v1/moves")["moves"][0]["id"])
        assert "cancelled" in waiting.stderr.read()
    assert (move["state"], waiting.returncode) == ("cancelled", 1)
    assert members(cluster.tablet(SLOTS[0])) == members(before)
    assert_moved(cluster, records, SLOTS, before["owner"])
    wait_until(lambda: cluster.server_status(target)["records"] == 0, "the target to free its copy")
    assert cluster.gimbal("cancel", move["id"] + 1).returncode == 1


def assert_refused(cluster, reason, *args):
    before = cluster.wait_settled()["tablets"]
    result = cluster.gimbal("move", *args)
    assert result.returncode == 1 and reason in result.stderr, result.stderr
    assert [(t["slots"], t["epoch"]) for t in cluster.status()["tablets"]] == [
        (t["slots"], t["epoch"]) for t in before]


def test_impossible_moves_are_refused_with_the_reason(cluster):
    assert_refused(cluster, "nowhere", RANGE, "--to", "nowhere")
    assert_refused(cluster, "nowhere", RANGE, "--to", os.fsdecode(b"nowhere\xff"))
    assert_refused(cluster, "six", RANGE, "--to", cluster.outsiders(cluster.tablet(SLOTS[0]))[0],
                   "--new-backups")

    small = cluster.add_server(memory="16M")
    load(cluster.client(), SLOTS, 3000, value_bytes=10_000)
    wait_until(lambda: cluster.tablet(SLOTS[0])["bytes"] > 30_000_000, "the sizes to be reported")
    assert_refused(cluster, "memory", RANGE, "--to", small.name)

    small.kill()
    wait_until(lambda: cluster.server_status(small.name)["state"] == "down", "it to be missed")
    assert_refused(cluster, "down", "5000", "--to", small.name)


def test_the_code_of_a_move_need_not_come_from_the_disk(cluster):
    if resource.getrlimit(resource.RLIMIT_MEMLOCK)[0] < 8 * 2**20:
        pytest.skip("ulimit -l is too low")
    mappings = re.split(r"\n(?=[0-9a-f]+-)", Path(f"/proc/{cluster['s1'].pid}/smaps").read_text())
    code = next(text for text in mappings if " r-xp " in text and f"/{GIMBAL.resolve().name}\n" in text)
    fields = dict(line.split(":") for line in code.splitlines()[1:])
    assert fields["Rss"].split() == fields["Size"].split()
    assert "lo" in fields["VmFlags"].split()
