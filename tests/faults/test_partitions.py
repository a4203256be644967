"""Servers are paused or cut off, while clients go on asking them."""

import re
import time

import pytest

from harness import PORT, Connection, Error, both_ways, key_in, members, one_way


def others(cluster, *names):
    return [name for name in cluster.nodes if name not in names]


# Each takes the cluster and one tablet's members. Unless a client is named, both reach everyone.
CUTS = {
    "owner_isolated": lambda c, m: both_ways(m[:1], others(c, m[0])),
    "owner_isolated_with_a_client":
        lambda c, m: both_ways([m[0], "far"], others(c, m[0]) + ["near"]),
    "owner_and_backup_isolated": lambda c, m: both_ways(m[:2], others(c, *m[:2])),
    "both_backups_isolated_with_a_client":
        lambda c, m: both_ways([*m[1:], "far"], others(c, *m[1:]) + ["near"]),
    "owner_cannot_send": lambda c, m: one_way(m[:1], others(c, m[0])),
    "owner_cannot_hear": lambda c, m: one_way(others(c, m[0]), m[:1]),
    "owner_from_one_backup": lambda c, m: both_ways(m[:1], m[1:2]),
    "backup_to_owner_one_way": lambda c, m: one_way(m[1:2], m[:1]),
    "between_the_backups": lambda c, m: both_ways(m[1:2], m[2:]),
    "owner_from_all_servers": lambda c, m: both_ways(m[:1], c.server_names),
    "owner_from_the_coordinators": lambda c, m: both_ways(m[:1], c.coordinator_names),
}


@pytest.mark.parametrize("cut", CUTS)
def test_partition_ends_in_a_membership_that_works_and_stays(cluster, cut):
    load = cluster.load()
    cluster.faults.cut(CUTS[cut](cluster, members(cluster.wait_healthy()["tablets"][0])))
    time.sleep(3)
    settled = cluster.wait_healthy(up=[])
    time.sleep(2)
    for tablet in cluster.wait_healthy(up=[])["tablets"]:
        first, last = tablet["slots"]
        parts = [t for t in settled["tablets"] if t["slots"][0] <= last and first <= t["slots"][1]]
        # Neighbours with the same members may have become one tablet, which takes one epoch.
        assert (parts[0]["slots"][0], parts[-1]["slots"][1]) == (first, last), "a tablet was split"
        assert tablet["epoch"] == max(t["epoch"] for t in parts) + (len(parts) > 1), "the membership flaps"
        assert all(t["owner"] == tablet["owner"] and {*members(t)} == {*members(tablet)} for t in parts)
    cluster.faults.heal()
    cluster.wait_healthy()
    load.assert_promises_kept("--available-within-ms", 2000)


def owners_after(cluster, epoch):
    """Those who have served the first tablet in a later epoch, by the servers' logs."""
    logs = "".join(cluster[name].log() for name in cluster.server_names)
    served = re.findall(r"slots 0-\d+ epoch (\d+) (?:started|settled): members (\w+)/", logs)
    return {owner for later, owner in served if int(later) > epoch}


def test_paused_owner_wakes_and_answers_nothing_stale(cluster):
    """Stale clients' requests wait in its sockets while its successor takes newer writes."""
    load = cluster.load("--stale-percent", 40, "--hot-keys", 48)
    for seconds in (0.15, 0.3, 0.5, 1.5):
        tablet = cluster.wait_healthy()["tablets"][0]
        owner = tablet["owner"]
        cluster.faults.pause(owner)
        time.sleep(seconds)
        cluster.faults.resume(owner)
        time.sleep(0.5)
    cluster.wait_healthy()
    # A server that is back may be given its tablet again, so the map no longer shows its successor.
    assert owners_after(cluster, tablet["epoch"]) - {owner}
    load.assert_promises_kept("--available-within-ms", 2000)


@pytest.mark.parametrize("depth", [1, 2000])
def test_isolated_owner_refuses_a_whole_pipeline_within_2_s(cluster, depth):
    owner = cluster.wait_healthy()["tablets"][0]["owner"]
    with Connection(PORT, cluster.network.connect(owner, PORT, timeout=30)) as connection:
        port = connection.call("CLUSTER", "SLOTS")[0][2][1]
    cluster.faults.cut(both_ways([owner], cluster.nodes))
    with Connection(port, cluster.network.connect(owner, port, timeout=30)) as connection:
        began = time.monotonic()
        replies = connection.pipeline([("SET", key_in(0, n), "v") for n in range(depth)])
        assert time.monotonic() - began <= 2
    assert all(isinstance(reply, Error) for reply in replies)
    assert {reply.code for reply in replies} <= {"TRYAGAIN", "UNCERTAIN"}
