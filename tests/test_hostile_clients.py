"""No legal request, sent in any manner, takes a server down, exhausts its memory or shuts other clients out."""

import pytest

from harness import Connection, hostile, key_in

MIB = 2**20


def declared_down(cluster):
    return [event["text"] for event in cluster.http("/v1/events")["events"] if "is down" in event["text"]]


def test_the_attacks_cover_every_command(new_cluster):
    cluster = new_cluster(servers=3)
    attacked = {name[0].lower() for name, _ in hostile.command_table()}
    assert attacked == set(cluster.connect("s1").call("COMMAND", "LIST"))


@pytest.mark.cpus(5)
def test_every_command_at_its_largest_harms_nobody_else(new_cluster):
    memory = 512 * MIB
    cluster = new_cluster(servers=3, memory=str(memory))
    port = cluster[cluster.tablet(hostile.SLOT)["owner"]].port
    # The ballast is another server's to own, so that FLUSHALL leaves it in place.
    slot = next(tablet["slots"][0] for tablet in cluster.status()["tablets"] if cluster[tablet["owner"]].port != port)
    client = cluster.client()
    for number in range(memory // MIB // 2):
        assert client.call("SET", key_in(slot, number), "v" * MIB) == "OK"

    with hostile.innocent_client(port) as answers:
        for _ in hostile.attack(port):
            pass

    assert declared_down(cluster) == []
    assert answers and [answer for answer in answers if answer[3] is not None] == []
    assert max(server.peak_resident_bytes() for server in cluster.servers) <= 1.1 * memory


@pytest.mark.cpus(6)
def test_every_command_at_its_largest_harms_nobody_else_at_a_gateway(new_cluster):
    memory = 512 * MIB
    cluster = new_cluster(servers=3, memory=str(memory), disks=False, gateways=True)
    entry = cluster[cluster.tablet(hostile.SLOT)["owner"]]
    cluster.connect_gateway(entry.name)
    with hostile.innocent_client(entry.gateway_port) as answers:
        for _ in hostile.attack(entry.gateway_port):
            pass

    assert declared_down(cluster) == []
    assert answers and [answer for answer in answers if answer[3] is not None or answer[1] > 2] == []
    assert max(server.peak_resident_bytes() for server in cluster.servers) <= 1.1 * memory


def test_many_clients_on_one_large_hash_eject_nobody(new_cluster):
    cluster = new_cluster(servers=3)
    port = cluster[cluster.tablet(hostile.SLOT)["owner"]].port
    hostile.exchange(port, [hostile.TARGETS[hostile.HASH]])
    clients = [Connection(port) for _ in range(300)]
    replies = []
    for _ in range(3):
        for client in clients:
            client.send("HINCRBY", hostile.HASH, "n", 1)
        replies += [client.read() for client in clients]
    counted = [reply for reply in replies if isinstance(reply, int)]
    assert declared_down(cluster) == []
    assert {reply.code for reply in replies if not isinstance(reply, int)} <= {"TRYAGAIN", "UNCERTAIN"}
    assert counted and len(set(counted)) == len(counted)
    for client in clients:
        client.close()
