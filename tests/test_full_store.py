"""A full store refuses writes before ordering them, evicts nothing, and still serves."""

import itertools

import pytest

from harness import assert_holds, key_in, slot_of, wait_until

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
