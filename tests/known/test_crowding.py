"""Servers that have more to do than CPU time to do it in."""

import contextlib
import json
import os
import selectors
import subprocess
import sys
import time
from pathlib import Path

from harness import GIMBAL, encode, known_issue, promise, repeating

from .steps import PATIENT, depends_on_speed, owner_of, seldom_shows

pytestmark = depends_on_speed


@seldom_shows("journal/bugs/bug-an-overloaded-server-answers-late.md")
def test_a_flood_of_costly_pipelines_is_answered_within_2_s(new_cluster):
    cluster, depth = new_cluster(servers=3, disks=False, **PATIENT), 4
    owner, selector = owner_of(cluster, "k"), selectors.DefaultSelector()
    for part in range(3):
        fields = (word for number in range(25_000) for word in (f"{part}{number}", 1))
        assert cluster.connect(owner).call("HSET", "k", *fields) == 25_000
    sent_at, awaited, took, own_delay = {}, {}, [0], 0

    def send(link):
        sent_at[link], awaited[link] = time.monotonic(), depth
        link.sendall(b"".join(encode("HINCRBY", "k", "n", 1) if (len(took) + i) % 10 == 0
                              else encode("HEXISTS", "k", "n") for i in range(depth)))

    links = [cluster.connect(owner).socket for _ in range(900)]
    for link in links:
        selector.register(link, selectors.EVENT_READ)
        send(link)
    with selector, confined(cluster):
        end = time.monotonic() + 10
        while (began := time.monotonic()) < end:
            for link in (key.fileobj for key, _ in selector.select(0.02)):
                awaited[link] -= link.recv(65536).count(b"\n")
                took.append(time.monotonic() - sent_at[link])
                if awaited[link] == 0:
                    send(link)
            own_delay = max(own_delay, time.monotonic() - began)
    promise(max(took) <= 2 + own_delay, f"an answer took {max(took):.2f} s")


@contextlib.contextmanager
def confined(cluster):
    """The servers share one CPU with a busy neighbour."""
    cpu = str(max(os.sched_getaffinity(0)))
    for server in cluster.servers:
        subprocess.run(["taskset", "-acp", cpu, str(server.pid)], check=True, capture_output=True)
    with subprocess.Popen(["taskset", "-c", cpu, "yes"], stdout=subprocess.DEVNULL) as neighbour:
        try:
            yield
        finally:
            neighbour.kill()


@seldom_shows("journal/bugs/bug-hoarders-got-an-innocent-client-closed.md")
def test_hoarders_of_watches_get_no_other_client_closed(new_cluster):
    cluster = new_cluster(servers=3, memory="64M", disks=False, **PATIENT)
    owner, large = cluster[owner_of(cluster, "k")], b"v" * 2**20
    connection, watches = cluster.connect(owner.name), encode("WATCH", *["{k}"] * 50_000) * 2
    assert connection.call("SET", "k", large) == "OK"

    def hoard():
        with contextlib.ExitStack() as stack:
            for _ in range(60):
                with contextlib.suppress(OSError):
                    link = cluster.open_socket((owner.host.address, owner.port), 5)
                    stack.enter_context(link).sendall(watches)
            time.sleep(0.3)

    with confined(cluster), repeating(hoard):
        end = time.monotonic() + 15
        try:
            while time.monotonic() < end:
                connection.pipeline([("MULTI",), ("ECHO", large), ("EXEC",)])
        except ConnectionError:
            assert owner.running()
            promise(False, "the innocent client was closed")


@known_issue("journal/bugs/bug-p99-rises-in-a-move.md")
def test_a_move_keeps_a_stock_clients_p99_within_1_5_times(new_cluster):
    """A small version of `./dev bench move`."""
    cluster = new_cluster(memory="1G", disks=False, **PATIENT)

    def bench(*flags):
        return json.loads(cluster.run("bench", "--servers", cluster["s1"].address, "--json",
                                      "--keys", 1_000_000, "--auction", 40, *flags).stdout)

    phases = bench("--load", "--duration", 2)["phases"].values()
    rate, tablet = max(phase["served_per_second"] for phase in phases) / 2, cluster.tablet(0)
    slots = "{}-{}".format(*tablet["slots"])
    events = [f"--event={GIMBAL} move {slots} --to {name} --at {cluster.at}"
              for name in (cluster.outsiders(tablet)[0], tablet["owner"])]
    summary = bench("--rate", rate, "--moving", slots, *events, "--repeat", 3, "--before", 1,
                    "--after", 0.5)
    ratios = [event["phases"]["during"]["ratios"]["auctions"]["p99"] for event in summary["events"]]
    promise(all(ratio is not None and ratio <= 1.5 for ratio in ratios), ratios)


@seldom_shows("journal/bugs/bug-saturated-cores-give-outages-of-over-2-s.md")
def test_the_outside_check_sees_no_outage_on_one_core(tmp_path):
    check = Path(__file__).parents[2] / "tools/promises/run.py"
    done = subprocess.run(
        ["taskset", "-c", str(max(os.sched_getaffinity(0))), sys.executable, "-B", check, "steady",
         "--gimbal", GIMBAL, "--servers", "3", "--no-disk", "--seconds", "6", "--out", tmp_path],
        capture_output=True, text=True)
    summaries = [line for line in done.stdout.splitlines() if "longest outage" in line]
    assert summaries, done.stdout + done.stderr
    promise("outage=" not in summaries[-1], summaries[-1])
