"""Links that are too slow for their load."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from harness import (SLOTS, NetworkedCluster, encode, key_in, known_issue, promise, repeating,
                     running, starving, within)

from .steps import PATIENT, ask, depends_on_speed, seldom_shows, timed

pytestmark = depends_on_speed

SLOW_LINK = "journal/bugs/bug-answers-are-late-on-a-slow-link.md"
MAP_RELOADS = "journal/bugs/bug-map-reloads-prolonged-a-failover.md"


@pytest.fixture
def new_cluster(new_cluster):
    return partial(new_cluster, kind=NetworkedCluster, disks=False)


def bench(cluster, *flags):
    return running(cluster, "bench", "--servers", cluster["s1"].address, *flags)


def shape(cluster, names, megabits, queue_bytes, directions=("in", "out")):
    for name in names:
        ends = {"in": (cluster.network.router, f"to-{name}"), "out": (cluster[name].host, "eth0")}
        for host, device in map(ends.get, directions):
            host.run("tc", "qdisc", "replace", "dev", device, "root", "tbf", "burst", "16k",
                     "rate", f"{megabits}mbit", "limit", queue_bytes)


@pytest.mark.parametrize("directions", [
    pytest.param(["in"], marks=seldom_shows(SLOW_LINK)),
    pytest.param(["in", "out"], marks=known_issue(SLOW_LINK))], ids="-and-".join)
def test_a_server_whose_link_drops_to_1_mbit_answers_within_2_s(new_cluster, directions):
    """About one cluster in two shows it."""
    for _ in range(7):
        cluster, took = new_cluster(), []
        slot = next(t["slots"][0] for t in cluster.status()["tablets"] if t["owner"] == "s5")

        def client(connection, *command):
            took.append(timed(connection.call, *command)[0])
            time.sleep(0.2)

        commands = [("SET", key_in(slot, n), "v") if n % 2 else ("GET", key_in(slot, n))
                    for n in range(60)]
        clients = [partial(client, cluster.connect("s5"), *command) for command in commands]
        with bench(cluster, "--keys", 5000, "--load", "--writes", 1, "--rate", 10_000,
                   "--value-size", 1000, "--duration", 30), repeating(*clients):
            time.sleep(2)
            assert max(took) < 2
            shape(cluster, ["s5"], 1, 20_000, directions)
            time.sleep(5)
            shape(cluster, ["s5"], 1000, 1_000_000, directions)
        promise(max(took) <= 2, f"an answer took {max(took):.1f} s")
        for process in cluster.processes:
            process.kill()


@known_issue("journal/bugs/bug-legal-requests-made-a-link-look-broken.md")
def test_large_writes_do_not_make_a_slow_link_look_broken(new_cluster):
    cluster = new_cluster()
    # Only the servers' links to each other are slow.
    for server in cluster.servers:
        server.host.run("tc", "-batch", "-", input="qdisc add dev eth0 root handle 1: htb\n"
                        "class add dev eth0 parent 1: classid 1:1 htb rate 50mbit burst 500k\n"
                        "filter add dev eth0 parent 1: protocol ip u32 "
                        "match ip dst 10.0.1.0/24 flowid 1:1\n")
    with bench(cluster, "--keys", 200, "--value-size", 1_000_000, "--writes", 1,
               "--concurrency", 128, "--duration", 20):
        promise(not within(20, lambda: "link is broken" in cluster["c1"].log()), "a link broke")


def test_a_move_between_starved_servers_on_a_very_slow_link_ejects_nobody(new_cluster):
    """It is a race, so several moves are tried."""
    for megabits, stopped_ms in (8, 75), (4, 75), (8, 75), (4, 40), (6, 40):
        cluster = new_cluster(servers=4, memory="512M")
        tablet = cluster.tablet(0)
        slots = "{}-{}".format(*tablet["slots"])
        with bench(cluster, "--load", "--duration", 0, "--value-size", 1000,
                   "--range", f"{slots},keys=60000") as loading:
            assert loading.wait() == 0
        with contextlib.ExitStack() as stack:
            for index, server in enumerate(cluster.servers):
                stack.enter_context(starving(server, stopped_ms + 2 * index, 25))
            time.sleep(1)
            move = cluster.admin("move", slots, "--to", cluster.outsiders(tablet)[0], "--no-wait")
            within(5, lambda: cluster.http(f"/v1/moves/{move['id']}")["bytes"] > 3e6)
            shape(cluster, cluster.server_names, megabits, megabits * 250_000, ["out"])
            promise(not within(9, lambda: cluster.events("broken")), "a link was called broken")
        for process in cluster.processes:
            process.kill()


def split(cluster, count):
    for tablet in cluster.status()["tablets"]:
        for slot in range(tablet["slots"][0] + 1, tablet["slots"][1], 2 * SLOTS // count + 1):
            order = f'{{"slots": [{slot}, {slot}], "to": "{tablet["backups"][0]}"}}'
            cluster.request(cluster["c1"].address, "POST", "/v1/moves", order)
    assert len(cluster.wait_settled()["tablets"]) > 0.8 * count


def stock_clients(cluster):
    def reload_the_map(server):
        with contextlib.suppress(OSError), cluster.open_socket(
                (server.host.address, server.port), 5) as link:
            link.sendall(encode("CLUSTER", "SLOTS") + encode("QUIT"))
            while link.recv(1 << 20):
                pass
        time.sleep(1)

    return repeating(*(partial(reload_the_map, cluster.servers[n % 3]) for n in range(900)))


def own_clients(cluster):
    return bench(cluster, "--keys", 10_000, "--load", "--client", "gimbal", "--maps", 10,
                 "--connections", 10, "--rate", 1000, "--duration", 60)


@pytest.mark.parametrize("clients, tablets", [
    pytest.param(stock_clients, 4000, marks=known_issue(MAP_RELOADS)),
    pytest.param(own_clients, 6000, marks=seldom_shows(MAP_RELOADS))])
def test_reloads_of_a_large_map_do_not_prolong_a_failover(new_cluster, clients, tablets):
    cluster, keys = new_cluster(**PATIENT), [f"key{number}" for number in range(20)]
    split(cluster, tablets)
    shape(cluster, cluster.server_names, 100, 500_000)

    def await_service(key):
        within(30, lambda: ask(cluster, "s1", "SET", key, "v") == "OK")

    with clients(cluster), ThreadPoolExecutor(len(keys)) as pool:
        time.sleep(3)
        cluster.faults.kill("s4", "s5")
        took, _ = timed(lambda: list(pool.map(await_service, keys)))
    promise(took <= 2, f"the keys could be written again after {took:.1f} s")
