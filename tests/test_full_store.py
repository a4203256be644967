"""A full store refuses writes before ordering them, evicts nothing, and still serves."""

import itertools

import pytest

from harness import assert_holds, key_in, load, slot_of, wait_until
from harness.http import get

VALUE = "v" * 4000
BUDGET = 32 * 2**20


@pytest.mark.parametrize("role", ["owner", "backup"])
def test_a_full_member(new_cluster, role):
    cluster = new_cluster(servers=2, init=False)
    small = cluster.add_server(memory=BUDGET)
    cluster.init()
    cluster.admin("move", "0-99", "--to", small.name if role == "owner" else "s1")
    client = cluster.client()

    records = {}
    for start in itertools.count(0, 100):
        keys = [key_in(i % 100, i) for i in range(start, start + 100)]
        replies = client.pipeline([("SET", key, VALUE) for key in keys])
        assert all(reply == "OK" or reply.code == "OOM" for reply in replies), set(replies)
        records |= {key: VALUE if reply == "OK" else None for key, reply in zip(keys, replies)}
        accepted = sum(len(value) for value in records.values() if value)
        assert accepted <= BUDGET
        if "OK" not in replies:
            break

    assert accepted > BUDGET / 2
    assert cluster.server_status(small.name)["memory_used"] <= BUDGET
    assert_holds(client, records)
    cluster.assert_copies_identical(0, 99)

    stored = [key for key, value in records.items() if value]
    assert set(client.pipeline([("DEL", key) for key in stored[::3]])) == {1}
    wait_until(lambda: client.call("SET", stored[0], VALUE) == "OK", "room to come back")


@pytest.mark.parametrize("deletion", [("SET", "k", "v", "PXAT", 1), ("DEL", "k")])
def test_a_deletion_does_not_carry_once_records_past_the_limit(new_cluster, deletion):
    cluster = new_cluster(servers=3, memory=BUDGET)
    client = cluster.client()
    ballast = (("SET", f"{{k}}{i}", "v" * 500_000) for i in itertools.count())
    assert client.call("SET", "k", "v") == "OK"
    while client.call(*next(ballast)) == "OK":
        pass

    records = [("DELV", "{k}absent", "ONCE", 1, i) for i in range(20_000)]
    with cluster.connect(cluster.tablet(slot_of("k"))["owner"]) as owner:
        assert owner.pipeline([("MULTI",), deletion, *records, ("EXEC",)])[-1].code == "OOM"
    assert client.call("DEL", "k") == 1


def test_a_full_cluster_lets_elements_be_removed_with_once(new_cluster):
    cluster = new_cluster(servers=3, memory=BUDGET)
    with cluster.connect(cluster.tablet(slot_of("k"))["owner"]) as owner:
        members = [f"member-{i}" for i in range(2000)]
        assert owner.call("SADD", "k", *members) == len(members)
        names = itertools.count()
        for size in (50_000, 1000, 1):
            while set(owner.pipeline([("SET", f"{{k}}{next(names)}", "v" * size) for _ in range(20)])) == {"OK"}:
                pass

        removals = [("ONCE", 1, i + 1, 0, "SREM", "k", member) for i, member in enumerate(members[::20])]
        assert set(owner.pipeline(removals)) == {1}


def test_a_repair_that_cannot_fit_is_foretold_and_leaves_room_to_serve(new_cluster):
    cluster = new_cluster(servers=5, memory="64M")
    client = cluster.client()

    def await_forecast(crashes, words):
        cluster.wait_for(lambda status: status["repairable_crashes"] == crashes, f"a forecast of {crashes}")
        assert words in cluster.gimbal("status").stdout
        assert f"\ngimbal_repairable_crashes {crashes}\n" in get(cluster["c1"].port, "/metrics").text

    await_forecast(2, "There is memory to repair 2 more crashes.")
    # Three copies of this fill five servers to about two thirds, and do not fit on three.
    records = load(client, (0, 16383), 16384, value_bytes=4300)
    await_forecast(1, "There is memory to repair 1 more crash.")

    for name in ("s2", "s3"):
        cluster[name].kill()
    cluster.wait_for(lambda status: any(t["lacking_memory"] for t in status["tablets"]) and
                     all(t["started"] and t["filling"] == t["lacking_memory"] and
                         not {"s2", "s3"} & {t["owner"], *t["backups"]} for t in status["tablets"]),
                     "the repair to go as far as it can")
    await_forecast(0, "cannot be copied for lack of memory")
    client = cluster.client()
    assert set(client.pipeline([("SET", key_in(slot, "new"), "v") for slot in range(0, 16384, 16)])) == {"OK"}
    assert_holds(client, records)

    assert set(client.pipeline([("DEL", key) for key in list(records)[::2]])) == {1}
    cluster.wait_settled()


def test_the_loss_of_a_zone_is_foretold(new_cluster):
    cluster = new_cluster(servers=0, init=False, memory="32M", threads=1, disks=False)
    for zone in "aabbcc":
        cluster.add_server("--zone", zone)
    cluster.init()

    def await_forecast(at_risk, words):
        wait_until(lambda: words in cluster.gimbal("status").stdout)
        metric = f"\ngimbal_zones_at_risk {at_risk}\n"
        wait_until(lambda: metric in get(cluster["c1"].port, "/metrics").text)

    await_forecast(0, "The cluster would survive the loss of any one zone.")
    # Three copies of this fill six servers to 70%.
    load(cluster.client(), (0, 16383), 16384, value_bytes=2700)
    await_forecast(3, "would not survive the loss of zone b: the others lack the memory")
