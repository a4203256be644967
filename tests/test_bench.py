"""gimbal bench against real servers: it notices what it claims to, and both its clients hold up."""

import json
import shlex
import subprocess
import time
import xml.etree.ElementTree
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import GIMBAL, Connection, PortBlock, Process, run_gimbal, wait_until

# Light, and patient enough for a loaded machine.
TRAFFIC = ["--keys", 2000, "--rate", 2000, "--timeout", 40, "--warmup", 0.1, "--before", 0.3, "--after", 0.3]


def bench(address, *flags):
    result = run_gimbal("bench", "--servers", address, "--json", *TRAFFIC, *flags)
    assert result.stdout, result.stderr
    return result.returncode, json.loads(result.stdout)


def failures(summary):
    return sum(phase["all"]["failed"] for phase in summary["phases"].values())


@pytest.fixture
def floor(tmp_path):
    ports = PortBlock()
    command = [GIMBAL, "bench", "floor", "--port", ports.first, "--threads", 2]
    server = Process("floor", ports.first, command, tmp_path).start()

    def listening():
        try:
            with Connection(ports.first + 1):
                return True
        except OSError:
            return False

    wait_until(listening, "the floor server to start")
    yield server
    server.kill()
    ports.release()


def test_a_server_that_forgets_writes_is_caught(floor):
    code, summary = bench(floor.address, "--duration", 1, "--keys", 10)
    assert code == 1
    assert summary["wrong_answers"] > 0 and summary["wrong_examples"][0].endswith("stale")


def test_keys_that_were_never_loaded_are_caught(cluster):
    code, summary = bench(cluster["s1"].address, "--duration", 1, "--writes", 0)
    assert code == 1 and summary["wrong_examples"][0].endswith("missing")


def test_reading_back_catches_a_lost_write_that_no_request_read(floor):
    flags = ["--duration", 0.3, "--writes", 1, "--remember", 1000]
    assert bench(floor.address, *flags)[0] == 0
    code, summary = bench(floor.address, *flags, "--read-back")
    assert code == 1 and summary["wrong_answers"] == summary["keys_read_back"] > 0


@pytest.mark.parametrize("shape", [[], ["--hashes-per-slot", 1]], ids=["strings", "hashes"])
def test_verifying_finds_the_slots_that_were_not_loaded(cluster, shape):
    def verify(*flags):
        code, audit = bench(cluster["s1"].address, *shape, "--verify", *flags)
        return code, audit["keys"], audit["faults"]

    code, loaded, faults = verify("--load", "--only", "0-8191")
    assert (code, faults) == (0, 0) and 900 < loaded < 1100
    assert verify() == (1, 2000, 2000 - loaded)


def test_a_stall_is_charged_to_every_request_that_was_due(floor, tmp_path):
    stall = f"kill -STOP {floor.pid}; sleep 1; kill -CONT {floor.pid}"
    code, summary = bench(floor.address, "--writes", 0, "--absent", 0.2, "--event", stall,
                          "--svg", tmp_path / "timeline.svg")
    during = summary["phases"]["during"]
    assert code == 0
    # A closed loop would have sent one request, and waited.
    assert during["all"]["count"] > 1500 and during["all"]["p99_us"] > 900_000
    assert summary["phases"]["control"]["seconds"] >= 1
    assert xml.etree.ElementTree.parse(tmp_path / "timeline.svg").findall("{*}polyline")


def test_the_moving_slots_are_reported_apart_and_window_by_window(cluster):
    tablet = cluster.tablet(0)
    owner = cluster[tablet["owner"]]
    _, summary = bench(cluster["s1"].address, "--load", "--writes", 0, "--no-control",
                       "--moving", "{}-{}".format(*tablet["slots"]),
                       "--event", f"kill -STOP {owner.pid}; sleep 1; kill -CONT {owner.pid}")
    during = summary["phases"]["during"]
    assert 0 < during["moving"]["count"] < during["all"]["count"] / 4
    assert during["moving"]["p99_us"] > 300_000
    assert max(summary["timeline"]["moving"]) > 300_000


def test_a_request_that_fails_is_infinitely_late(floor):
    _, summary = bench(floor.address, "--writes", 0, "--timeout", 2, "--no-control",
                       "--event", f"kill -KILL {floor.pid}")
    after = summary["phases"]["after"]["all"]
    assert after["failed"] > 0 and after["p99_us"] is None


def test_a_failed_event_ends_the_run(floor):
    code, summary = bench(floor.address, "--writes", 0, "--event", "exit 3", "--repeat", 5)
    assert code == 1 and [event["exit_code"] for event in summary["events"]] == [3]


def test_a_script_names_the_periods_and_changes_the_rate(floor):
    command = [GIMBAL, "bench", "--servers", floor.address, "--json", *TRAFFIC, "--writes", 0, "--driven"]
    with subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as run:
        assert run.stdout.readline() == "ready\n"
        for lines in ("event faster\nbefore", "rate 10000\nduring", "event other\nduring"):
            print(lines, file=run.stdin, flush=True)
            time.sleep(0.5)
        run.stdin.close()
        summary = json.load(run.stdout)
    assert [event["command"] for event in summary["events"]] == ["faster", "other"]
    phases = summary["phases_by_command"]["faster"]
    assert phases["during"]["served_per_second"] > 2 * phases["before"]["served_per_second"]


@pytest.mark.parametrize("client", ["stock", "gimbal"])
def test_keys_that_come_and_go_are_answered_rightly(cluster, client):
    code, summary = bench(cluster["s1"].address, "--load", "--client", client, "--keys", 200, "--transient", 0.8,
                          "--writes", 0.3, "--ttl", 0.1, "--duration", 1.5)
    assert (code, summary["wrong_examples"], failures(summary)) == (0, [], 0)
    # A run that takes no key for transient must find some of them gone.
    code, summary = bench(cluster["s1"].address, "--keys", 200, "--writes", 0, "--duration", 0.5)
    assert code == 1 and summary["wrong_examples"][0].endswith("missing")


def test_runs_from_two_machines_merge(cluster, tmp_path):
    address = cluster["s1"].address
    bench(address, "--load", "--duration", 0.1)
    together = ["--start-at", time.time() + 5, "--keys", 50, "--writes", 0.5]
    with ThreadPoolExecutor() as machines:
        leader = machines.submit(bench, address, *together, "--event", "sleep 1", "--save", tmp_path / "a")
        other = machines.submit(bench, address, *together, "--duration", 3, "--save", tmp_path / "b")
    assert leader.result()[0] == other.result()[0] == 0
    merged = json.loads(run_gimbal("bench", "merge", tmp_path / "a", tmp_path / "b", "--json").stdout)
    alone, both = (summary["phases"]["during"]["all"]["count"] for summary in (leader.result()[1], merged))
    assert both - alone > 1000


@pytest.mark.parametrize("client", ["stock", "gimbal"])
def test_no_request_fails_through_a_move_a_pause_and_a_crash(cluster, client):
    tablet = cluster.tablet(0)
    slots, target = "{}-{}".format(*tablet["slots"]), cluster[cluster.outsiders(tablet)[0]]
    backup = cluster[tablet["backups"][0]]
    code, summary = bench(
        cluster["s1"].address, "--load", "--client", client, "--range", slots, "--moving", slots,
        "--auction", 10, "--zipf", 0.99, "--writes", 0.3, "--value-size", "100:9,20000", "--maps", 3,
        "--no-control",
        "--event", shlex.join([str(GIMBAL), "move", slots, "--to", target.name, "--at", cluster.at, "--json"]),
        "--event", f"kill -STOP {backup.pid}; sleep 1; kill -CONT {backup.pid}",
        "--event", f"kill -KILL {target.pid}; sleep 1")
    target.kill()
    assert (code, summary["wrong_examples"], failures(summary)) == (0, [], 0), summary["failure_examples"]
    assert summary["events"][0]["output"]["records"] > 0
    # Gimbal's client may fetch the new map before anyone redirects it, but it cannot foresee the crash.
    detours = {kind: sum(phase[kind] for phase in summary["phases"].values()) for kind in ("redirects", "retries")}
    assert detours["redirects"] > 0 if client == "stock" else sum(detours.values()) > 0


def test_more_connections_than_it_may_open_are_refused(floor):
    command = ["prlimit", "--nofile=100", GIMBAL, "bench", "--servers", f"127.0.0.1:{floor.port}", "--connections", 60,
               "--keys", 2000, "--rate", 2000, "--warmup", 0.1, "--duration", 0.3, "--timeout", 20]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=100)
    assert result.returncode == 1 and "limit of 100 open files" in result.stderr


def test_each_late_auction_is_traced_to_the_server_that_it_waited_for(floor, tmp_path):
    late = tmp_path / "late"
    _, summary = bench(f"127.0.0.1:{floor.port}", "--writes", 0, "--auction", 4, "--rate", 800, "--late", late,
                       "--no-control", "--event", f"kill -STOP {floor.pid}; sleep 0.3; kill -CONT {floor.pid}")
    lines = list(map(json.loads, late.read_text().splitlines()))
    assert len(lines) >= sum(phase["late_auctions"] for phase in summary["phases"].values()) > 20
    longest = max(lines, key=lambda line: line["waited_us"] - line["own_us"])
    assert longest["waited_us"] > 200_000 and longest["detour"] == "none"
    assert longest["server"].startswith("127.0.0.1:") and abs(longest["due"] - time.time()) < 100


def test_plain_clients_fail_no_auction_when_one_of_their_gateways_dies(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    proxies = [cluster.add_proxy("--timeout-ms", 30_000) for _ in range(2)]
    code, summary = bench(",".join(proxy.address for proxy in proxies), "--client", "plain", "--load",
                          "--auction", 40, "--patience", 40, "--read-back", "--no-control",
                          "--rate", 10_000, "--event", f"kill -9 {proxies[1].pid}; sleep 0.2")
    proxies[1].wait()
    assert (code, failures(summary), summary["wrong_answers"]) == (0, 0, 0)
    assert summary["phases"]["after"]["auctions"]["count"] > 0 and summary["keys_read_back"] > 0
    assert "cmdstat_mget" in cluster.connect(proxies[0].name).call("INFO", "commandstats")
