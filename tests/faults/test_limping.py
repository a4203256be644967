"""A server that stays much slower than the others loses its tablets. One with a blip does not."""

import contextlib
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import members

from .ballast import Ballast
from .cluster import PORT, THREADS, Cluster
from .load import WITHIN_2_S
from .network import both_ways


@contextlib.contextmanager
def repeating(step):
    over = threading.Event()

    def repeat():
        while not over.is_set():
            step()

    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(repeat)
        try:
            yield
        finally:
            over.set()
    running.result()


def tenth_of_its_cpu(cluster, name):
    def starve():
        cluster.network.processes[name].pause()
        time.sleep(0.09)
        cluster.network.processes[name].resume()
        time.sleep(0.01)

    return repeating(starve)


def lossy_link(cluster, name):
    cluster.network.lose(name, 2)
    return contextlib.nullcontext()


def capped_link(cluster, name):
    """The writes keep the link full, but are too few at a time to silence it."""
    cluster.network.throttle(name, 7)
    writes = [("SET", f"large:{n}", "." * 10_000) for n in range(24)]
    return repeating(lambda: cluster.call_all(writes))


def limping(status):
    return [server["name"] for server in status["servers"] if server["limping"]]


def layout(status):
    return [(tablet["slots"], members(tablet)) for tablet in status["tablets"]]


@pytest.mark.parametrize("harm", [tenth_of_its_cpu, lossy_link, capped_link])
def test_a_limping_server_is_replaced(network, harm):
    cluster = Cluster(network, servers=5, coordinators=1, etcds=1)
    ballast, load = Ballast(cluster, (0, 16383), value_bytes=100), cluster.load()
    with harm(cluster, "s2"):
        began = time.monotonic()
        status = cluster.wait_status(
            lambda status: all(t["started"] and "s2" not in members(t) for t in status["tablets"]),
            "it to lose its tablets")
        took = time.monotonic() - began
        print(f"replaced after {took:.1f} s")
        print(*re.findall(r"s\d is limping: .*", network.processes["c1"].log.read_text()))
        assert limping(status) == ["s2"]
        assert "up, limping" in network.router.run(*cluster.admin_command("status")[:-1]).stdout
        cluster.wait_healthy()
    load.assert_promises_kept(*WITHIN_2_S)
    ballast.assert_intact()
    if took > 5 and harm is not tenth_of_its_cpu:
        pytest.xfail(f"a known issue: a link that is near the limit of what counts as slow took {took:.1f} s")
    assert took <= 5


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_a_blip_copies_little_and_leaves_the_layout_as_it_was(network, fault):
    cluster = Cluster(network, servers=5, coordinators=1, etcds=1)
    ballast, load = Ballast(cluster, (0, 16383), count=10_000), cluster.load(rate=100)
    before = cluster.wait_healthy()
    held = next(server["memory_used"] for server in before["servers"] if server["name"] == "s2")
    bulk_bytes = network.count_bytes(PORT + 2 * THREADS + 1)

    if fault == "pause":
        cluster.faults.pause("s2")
    else:
        cluster.faults.cut(both_ways(["s2"], cluster.nodes))
    cluster.wait_status(lambda status: all("s2" not in members(t) for t in status["tablets"]),
                        "it to be replaced")
    time.sleep(0.6)
    cluster.faults.resume("s2") if fault == "pause" else cluster.faults.heal()

    assert layout(cluster.wait_healthy()) == layout(before)
    print(f"{bulk_bytes()} bytes were copied; it holds {held}")
    assert 0 < bulk_bytes() < held / 10
    load.assert_promises_kept(*WITHIN_2_S)
    ballast.assert_intact()
