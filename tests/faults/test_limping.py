"""A server that stays much slower than the others loses its tablets. One with a blip does not."""

import contextlib
import re
import time

import pytest

from harness import PORT, WITHIN_2_S, Ballast, both_ways, members, repeating, starving


def tenth_of_its_cpu(cluster, name):
    return starving(cluster[name], stopped_ms=90, running_ms=10)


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


# On a crowded machine a link that is only just too slow can be found late, which is a known issue:
# journal/bugs/bug-a-limp-near-the-limit-is-found-late.md. So only a quiet one can time those two.
@pytest.mark.parametrize("harm, seconds", [
    (tenth_of_its_cpu, 5), (lossy_link, 60), (capped_link, 60),
    *(pytest.param(harm, 5, marks=pytest.mark.exhaustive) for harm in (lossy_link, capped_link))])
def test_a_limping_server_is_replaced(new_cluster, harm, seconds):
    cluster = new_cluster(servers=5, coordinators=1, etcd=1)
    ballast, load = Ballast(cluster, (0, 16383), value_bytes=100), cluster.load()
    with harm(cluster, "s2"):
        began = time.monotonic()
        status = cluster.wait_for(
            lambda status: all(t["started"] and "s2" not in members(t) for t in status["tablets"]),
            "it to lose its tablets")
        took = time.monotonic() - began
        print(f"replaced after {took:.1f} s")
        print(*re.findall(r"s\d is limping: .*", cluster["c1"].log()))
        assert limping(status) == ["s2"]
        assert "up, limping" in cluster.gimbal("status").stdout
        cluster.wait_healthy()
    load.assert_promises_kept(*WITHIN_2_S)
    ballast.assert_intact()
    assert took <= seconds


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_a_blip_copies_little_and_leaves_the_layout_as_it_was(new_cluster, fault):
    cluster = new_cluster(servers=5, coordinators=1, etcd=1)
    ballast, load = Ballast(cluster, (0, 16383), count=10_000), cluster.load(rate=100)
    before = cluster.wait_healthy()
    held = next(server["memory_used"] for server in before["servers"] if server["name"] == "s2")
    bulk_bytes = cluster.network.count_bytes(PORT + 2 * cluster.threads + 1)

    if fault == "pause":
        cluster.faults.pause("s2")
    else:
        cluster.faults.cut(both_ways(["s2"], cluster.nodes))
    cluster.wait_for(lambda status: all("s2" not in members(t) for t in status["tablets"]),
                        "it to be replaced")
    time.sleep(0.6)
    cluster.faults.resume("s2") if fault == "pause" else cluster.faults.heal()

    assert layout(cluster.wait_healthy()) == layout(before)
    print(f"{bulk_bytes()} bytes were copied; it holds {held}")
    assert 0 < bulk_bytes() < held / 10
    load.assert_promises_kept(*WITHIN_2_S)
    ballast.assert_intact()


# On a crowded machine it may go on being slow, and is then rightly given up.
@pytest.mark.exhaustive
def test_a_slow_spell_copies_little_and_leaves_the_layout_as_it_was(new_cluster):
    cluster = new_cluster(servers=5, coordinators=1, etcd=1)
    ballast, load = Ballast(cluster, (0, 16383), count=10_000), cluster.load(rate=20)
    before = cluster.wait_healthy()
    held = next(server["memory_used"] for server in before["servers"] if server["name"] == "s2")
    bulk_bytes = cluster.network.count_bytes(PORT + 2 * cluster.threads + 1)

    with tenth_of_its_cpu(cluster, "s2"):
        cluster.wait_for(lambda status: all("s2" not in members(t) for t in status["tablets"]),
                         "it to leave the logs")
    after = cluster.wait_healthy()
    print(f"{bulk_bytes()} bytes were copied; it holds {held}")
    load.assert_promises_kept(*WITHIN_2_S)
    ballast.assert_intact()
    assert layout(after) == layout(before)
    assert 0 < bulk_bytes() < held / 10
