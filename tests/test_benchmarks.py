"""./dev bench, at sizes that only show whether it works and notices what it should."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import xml.etree.ElementTree
from pathlib import Path

import pytest

from harness import GIMBAL, pause_together, repeating

ROOT = Path(__file__).parents[1]
SMALL_MOVES = ["--seconds", 1, "--staying-mb", 1, "--connections", 2]


def benchmark(folder, name, *words, cpus=("--no-pin", "--generators", 1)):
    """Returns the rows of its results."""
    command = [sys.executable, "-m", "benchmarks", name, *words, *cpus, "--out", folder]
    environment = {**os.environ, "PYTHONPATH": str(ROOT / "tests"), "GIMBAL_GENERATOR": str(GIMBAL)}
    subprocess.run(list(map(str, command)), check=True, cwd=ROOT, env=environment)
    return json.loads((folder / name / "results.json").read_text())["rows"]


def test_the_ruler_charges_a_stall_in_a_move_to_that_move(cluster, tmp_path):
    stalled = set()

    def stall_each_move():
        for move in cluster.http("/v1/moves")["moves"]:
            if move["state"] == "running" and move["id"] not in stalled:
                stalled.add(move["id"])
                pause_together(cluster.servers)
                time.sleep(0.1)
                for server in cluster.servers:
                    server.resume()

    with repeating(stall_each_move):
        row, = benchmark(tmp_path, "move", "short/mb=1/cap=1/rate=4000/maps=2/uniform",
                         "--at", cluster.at, *SMALL_MOVES)
    assert row["p99, us: rest / moves"][1] > 20_000
    assert row["wrong answers / failed requests"] == [0, 0]
    assert 0.9 < row["rounds / moves / MB each"][2] < 1.3 and row["MB/s"] < 2
    assert 3000 < row["keys a second"] < 5000


def test_the_ruler_rests_between_the_waves_of_a_long_move(cluster, tmp_path):
    def owners():
        return [t["owner"] for t in cluster.status()["tablets"]
                for _ in range(t["slots"][0], t["slots"][1] + 1)]

    at_first = owners()
    row, = benchmark(tmp_path, "move", "long/mb=1/waves=3/rate=4000/maps=2", "--at", cluster.at,
                     *SMALL_MOVES)
    rounds, moves, megabytes = row["rounds / moves / MB each"]
    assert rounds >= 3 * moves > 0 and 0.9 < megabytes < 1.3
    assert row["wrong answers / failed requests"] == [0, 0]
    assert owners() == at_first


def test_the_bad_day_shows_two_crashes_and_checks_every_record(namespaces, tmp_path):
    crashes, _, checks = benchmark(
        tmp_path, "bad-day", "--servers", 6, "--records", "20K", "--rate", 4000, "--bidders", 2,
        "--unit", 2, "--events", "crashes")
    assert crashes["down"] >= 2
    assert "NOT PLAYED" not in crashes["notes"]
    assert checks["records verified"] > 20_000 and checks["written keys read back"] > 100
    assert checks["gimbal check"] == "passed"
    picture = xml.etree.ElementTree.parse(tmp_path / "bad-day/day.svg")
    assert len(picture.findall("{*}polyline")) == 4


def test_the_bad_day_sees_the_auctions_that_stalls_make_late(namespaces, tmp_path):
    def signal_the_servers(how):
        for file in tmp_path.glob("bad-day/machines/*/server.pid"):
            with contextlib.suppress(IndexError, ProcessLookupError):
                os.kill(int(file.read_text().split()[0]), how)

    def stall():
        """No client can avoid it, so a quarter of the auctions must take over 10 ms."""
        for how, seconds in (signal.SIGSTOP, 0.06), (signal.SIGCONT, 0.14):
            signal_the_servers(how)
            time.sleep(seconds)

    with repeating(stall):
        steady, day, checks = benchmark(
            tmp_path, "bad-day", "--servers", 6, "--records", "2K", "--rate", 8000, "--bidders", 2,
            "--unit", 2, "--events", "steady")
    stock, gimbal = steady["late %"]
    assert stock > 5 and gimbal > 5 and day["late %"] == steady["late %"]
    assert "MISSED" in checks["text"]
    for kind in ("stock", "gimbal"):
        assert "server stalled" in checks["causes"][kind]["steady"]


def test_the_cost_of_a_write_is_measured_at_the_rate_asked_for(tmp_path):
    auctions, lone = benchmark(tmp_path, "writes", "auctions/gimbal/3K", "lone/stock",
                               "--keys", 1000, "--clients", 4, "--rounds", 1, "--seconds", 1)
    for row in (auctions, lone):
        assert 700 < row["writes/s"][0] < 1300
    assert lone["busy us"][0] > 0 and lone["p99 us"][0] >= lone["p50 us"][0] > 0


def test_a_series_shows_every_move_between_its_shams(cluster, tmp_path):
    row, = benchmark(tmp_path, "move", "each/mb=1/moves=2/rate=4000/maps=2", "--at", cluster.at,
                     *SMALL_MOVES)
    assert sum(row["moves: within / over / void"]) == 2
    assert row["sham [move] sham"].count("[") == 2
    assert row["wrong answers / failed requests"] == [0, 0]


def test_the_bad_days_plain_clients_outlive_their_gateways(namespaces, tmp_path):
    crashes, _, checks = benchmark(
        tmp_path, "bad-day", "--servers", 6, "--records", "20K", "--rate", 4000, "--bidders", 12,
        "--kinds", "plain", "--unit", 2, "--events", "crashes")
    assert crashes["down"] >= 2 and "NOT PLAYED" not in crashes["notes"]
    assert crashes["late %"][0] < 100
    assert checks["wrong answers"] == 0 and checks["written keys read back"] > 100


def test_a_zones_bidders_are_lost_with_it_and_the_others_take_their_traffic(namespaces, tmp_path):
    loss, _, _, checks = benchmark(
        tmp_path, "bad-day-18", "--servers", 6, "--records", "20K", "--rate", 9000, "--bidders", 18,
        "--unit", 2, "--events", "zone-loss,zone-return")
    assert loss["down"] >= 2 and "NOT PLAYED" not in loss["notes"]
    # In 6 s, each kind asks for 3,000 keys a second, or 400 auctions. Two zones' own are 267.
    assert len(loss["auctions"]) == 3 and all(315 < each < 500 for each in loss["auctions"])
    assert "server down" in checks["causes"]["stock"]["zone-loss"]
    late = sum(each["auctions"] for each in checks["causes"]["stock"]["zone-loss"].values())
    assert late == pytest.approx(loss["late %"][0] / 100 * loss["auctions"][0], abs=10)
    assert len(list(tmp_path.glob("bad-day-18/machines/*/generator1.run"))) == 3
    assert checks["wrong answers"] == 0 and checks["gimbal check"] == "passed"


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 10, reason="needs 10 CPUs")
def test_pinned_servers_share_a_cpu_only_within_their_zone(namespaces, tmp_path):
    cpus = {}

    def look():
        for file in tmp_path.glob("bad-day-60/machines/*/server.pid"):
            with contextlib.suppress(IndexError, ProcessLookupError):
                machine = int(file.parent.name.split("-")[1])
                cpus[machine] = frozenset(os.sched_getaffinity(int(file.read_text().split()[0])))
        time.sleep(0.2)

    everywhere = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(everywhere)[-10:])
    try:
        with repeating(look):
            steady, _, checks = benchmark(
                tmp_path, "bad-day-60", "--servers", 6, "--records", "2K", "--rate", 3000,
                "--kinds", "plain", "--clients", 3, "--bidders", 6, "--unit", 1,
                "--events", "steady", cpus=("--generators", 3))
    finally:
        os.sched_setaffinity(0, everywhere)
    *members, spare = (cpus[machine] for machine in sorted(cpus))
    assert members[:3] == members[3:] and len({*members, spare}) == 4
    assert {len(each) for each in cpus.values()} == {1}
    assert steady["auctions"][0] > 50 and steady["busiest %"] > 0 and steady["stolen %"] >= 0
    assert checks["wrong answers"] == 0


def test_a_run_on_many_machines_climbs_and_counts_what_each_machine_did(namespaces, tmp_path):
    rows = benchmark(tmp_path, "fleet", "--no-disk", "--flags",
                     "--stages start,load,climb,verify --rates 8K --step-seconds 2")
    load, step, verify = (row for row in rows if row["name"] in ("load", "step", "verify"))
    assert load["half s"] <= load["the last s"]
    assert step["failed"] == 0 and 0.006 < step["served M/s"] < 0.01
    # Eight keys of nine are read, and the two clients' machines share their 222 bytes each.
    assert 0.5 < step["clients"]["MB in"][0] < 1.3 and step["servers"]["gateway"][0] > 0
    assert verify["keys"] == 20_000 and verify["faults"] == 0
