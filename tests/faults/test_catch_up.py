"""A server that is back from a short absence is sent what it missed, not everything."""

import pytest

from harness import Ballast, both_ways, members


RECORDS, VALUE_BYTES = 4000, 10_000


def bytes_received(cluster, name):
    lines = cluster.network.hosts[name].run("cat", "/proc/net/dev").stdout.splitlines()
    return next(int(line.split(":")[1].split()[0]) for line in lines if "eth0" in line)


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_server_back_from_a_short_absence_copies_only_what_it_missed(new_cluster, fault):
    cluster = new_cluster(servers=4, coordinators=1, etcd=1)
    tablet = cluster.wait_healthy()["tablets"][0]
    away = tablet["owner"]
    ballast = Ballast(cluster, tablet["slots"], RECORDS, VALUE_BYTES)
    # The only possible replacement would need a minute.
    [replacement] = cluster.outsiders(tablet)
    cluster.network.throttle(replacement, 5)

    if fault == "pause":
        cluster.faults.pause(away)
    else:
        cluster.faults.cut(both_ways([away], [name for name in cluster.nodes if name != away]))
    cluster.wait_for(lambda status: all(away not in members(t) for t in status["tablets"]),
                        "it to be replaced")
    deleted, changed = ballast.keys[:50], ballast.keys[50:100]
    stayed = tablet["backups"][0]
    assert set(cluster.call_all([("DEL", key) for key in deleted], first=stayed)) == {1}
    assert set(cluster.call_all([("SET", key, "new") for key in changed], first=stayed)) == {"OK"}

    before = bytes_received(cluster, away)
    cluster.faults.resume(away) if fault == "pause" else cluster.faults.heal()
    cluster.wait_for(lambda status: away in members(status["tablets"][0])
                     and status["tablets"][0]["state"] == "ok", "it to catch up")
    # Or the replacement is called limping, and the count is mostly of pings in the wait for that to end.
    cluster.network.throttle(replacement, 1000)
    assert away in members(cluster.wait_healthy()["tablets"][0])
    received = bytes_received(cluster, away) - before
    print(f"received {received} bytes, of {RECORDS * VALUE_BYTES} held")
    assert received < RECORDS * VALUE_BYTES / 10

    cluster.admin("move", "{}-{}".format(*tablet["slots"]), "--to", away)
    assert cluster.wait_healthy()["tablets"][0]["owner"] == away
    values = cluster.call_all([("GET", key) for key in ballast.keys])
    assert values == [None] * 50 + ["new"] * 50 + ballast.values[100:]
