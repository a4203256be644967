"""Servers that are short of memory. A case with no mark is one that has been mended."""

import functools
import itertools
import random
import signal
import time

import pytest

from harness import (key_in, known_issue, members, promise, repeating, running, slot_of, starving,
                     tablet_at, within)

from .steps import (PATIENT, SLEEPY, depends_on_speed, errors, fullness, owner_of, seldom_shows,
                    store)

VALUE = "v" * 1000


def case(value, issue):
    return pytest.param(value, marks=known_issue(f"journal/bugs/{issue}.md"))


def keys_of(slot, count):
    return [key_in(slot, number) for number in range(count)]


def move_slowly(cluster, slot, rate, *flags):
    """Returns the move's id, once the target serves the slot."""
    target = cluster.outsiders(cluster.tablet(slot))[0]
    move = cluster.admin("move", slot, "--to", target, "--max-rate", rate, "--no-wait", *flags)
    cluster.wait_for(lambda status: tablet_at(status, slot)["owner"] == target
                     and tablet_at(status, slot)["started"], "the handover")
    return move["id"]


def kill_and_await_failover(cluster, *names, witnessed=False):
    for name in names:
        cluster[name].signal(signal.SIGKILL, spares_the_witness=witnessed)
        cluster[name].wait()
    cluster.wait_for(lambda status: all(tablet["started"] and not {*names} & {*members(tablet)}
                                        for tablet in status["tablets"]), "the failover")


@pytest.mark.parametrize("rewritten", [
    3_000, case(25_000, "bug-a-large-slot-does-not-come-back-from-new-backups")])
def test_a_cancelled_move_of_a_large_slot_to_new_backups_goes_back(new_cluster, rewritten):
    cluster, slot = new_cluster(servers=6, **PATIENT), slot_of("a")
    client, before = cluster.client(), cluster.tablet(slot)
    elsewhere = next(tablet["slots"][0] for tablet in cluster.status()["tablets"]
                     if tablet["owner"] == before["owner"] and tablet["slots"] != before["slots"])
    store(client, keys_of(slot, 140_000), VALUE)
    time.sleep(1.5)
    move = move_slowly(cluster, slot, 2_000_000, "--ownership-first", "--new-backups")
    store(client, keys_of(slot, rewritten), "w" * 1000)

    replies = []

    def write_elsewhere():
        replies.append(client.call("SET", key_in(elsewhere), "v"))
        time.sleep(0.005)

    with repeating(write_elsewhere), running(cluster, "cancel", move, "--at", cluster.at) as cancel:
        within(40, lambda: cancel.poll() is not None)
    within(30, lambda: cluster.tablet(slot)["state"] == "ok")
    status = cluster.http(f"/v1/moves/{move}")
    promise(status["state"] == "cancelled", status)
    promise(cluster.tablet(slot)["owner"] == before["owner"], "the slot is elsewhere")
    promise(not errors(replies), errors(replies)[:1])


def fill_with_long_keys(client):
    stored = []
    for first in itertools.count(step=500):
        keys = [f"{number}:".ljust(1000, "k") for number in range(first, first + 500)]
        replies = client.pipeline([("SET", key, 1) for key in keys])
        stored += [key for key, reply in zip(keys, replies) if reply == "OK"]
        if "OK" not in replies:
            assert errors(replies, "OOM") == replies
            return stored


@pytest.mark.parametrize("last_digits, witnessed", [
    ("123456789", True), ("0123", True), ("123456789", False),
    pytest.param("0123", False,
                 marks=known_issue("journal/bugs/bug-tombstones-outgrow-a-waiting-filler.md"))])
def test_deletions_leave_a_waiting_filler_within_its_memory(new_cluster, last_digits, witnessed):
    cluster = new_cluster(memory="64M", disks=False, **PATIENT)
    keys = fill_with_long_keys(cluster.client())
    kill_and_await_failover(cluster, "s4", "s5", witnessed=witnessed)
    time.sleep(2)
    status = cluster.status()
    chosen = [key for number, key in enumerate(keys) if str(number % 10) in last_digits
              and "s1" in tablet_at(status, slot_of(key))["filling"]]
    assert chosen
    cluster.client().pipeline([("DEL", key) for key in chosen])
    time.sleep(20)
    promise(max(fullness(cluster).values()) <= 1.1, fullness(cluster))


def put_on_the_other_servers(cluster, slot, tablet):
    def move(name, *flags):
        cluster.admin("move", slot, "--to", name, *flags)

    move(tablet["owner"])
    for name in [*tablet["backups"], tablet["owner"]]:
        if name not in (now := members(cluster.tablet(slot))):
            move(next(member for member in now if member not in members(tablet)))
            move(name)
    move(cluster.outsiders(tablet)[0], "--new-backups")
    assert not {*members(cluster.tablet(slot))} & {*members(tablet)}


@pytest.mark.parametrize("deleted", [50_000, 100_000])
def test_a_large_slot_heals_after_a_member_missed_many_deletions(new_cluster, deleted):
    cluster = new_cluster(servers=6, disks=False, coordinator_flags=["--grace-ms", 1000])
    client, slot, other_slot = cluster.client(), slot_of("a"), slot_of("b")
    tablet = cluster.tablet(slot)
    put_on_the_other_servers(cluster, other_slot, tablet)
    store(client, keys_of(slot, 140_000) + keys_of(other_slot, 140_000), VALUE)
    time.sleep(1.5)

    away = tablet["backups"][0]
    cluster[away].pause()
    cluster.wait_for(lambda status: away not in members(tablet_at(status, slot))
                     and tablet_at(status, slot)["started"], "a replacement")
    for first in range(0, deleted, 500):
        keys = [key_in(slot, str(number).ljust(1000, "k")) for number in range(first, first + 500)]
        store(client, keys, "w")
        assert client.call("DEL", *keys) == len(keys)
    time.sleep(1)
    cluster[away].resume()
    assert within(60, lambda: cluster.events("has returned"))
    promise(within(20, lambda: all(tablet["state"] == "ok" and not tablet["donors"]
                                   for tablet in cluster.status()["tablets"])), "it did not heal")
    refused = errors(cluster.client().pipeline([("SET", f"k{i}", "v") for i in range(100)]))
    promise(not refused, refused[:1])


def fill_to(cluster, level, measure):
    """Returns the keys. Reports lag, so it slows down near the end."""
    client, keys = cluster.client(), []
    while (now := measure(fullness(cluster).values())) < level:
        batch = [f"key{len(keys) + i}" for i in range(200 if now < level - 0.08 else 20)]
        store(client, batch, 2 * VALUE)
        keys += batch
        time.sleep(0.05)
    return keys


def test_overwrites_go_on_while_a_repair_cannot_end(new_cluster):
    cluster = new_cluster(machines=5, memory="32M", disks=False, **SLEEPY, **PATIENT)
    cluster.admin("balancer", "on")
    writes = [("SET", key, 2 * VALUE) for key in fill_to(cluster, 0.86, max)]
    kill_and_await_failover(cluster, "s5")
    time.sleep(12)
    client = cluster.client()
    for first in range(0, len(writes), 100):
        client.pipeline(writes[first:first + 100])
        time.sleep(0.03)
    time.sleep(8)
    promise(not errors(client.pipeline(writes[:200]), "OOM"), fullness(cluster))


@seldom_shows("journal/bugs/bug-parting-fills-a-machines-last-server.md")
def test_a_restart_stops_no_writes_on_three_half_full_machines(new_cluster):
    cluster = new_cluster(servers=6, machines=3, memory="64M", disks=False, **SLEEPY, **PATIENT)
    cluster.admin("balancer", "on")
    keys = itertools.cycle(fill_to(cluster, 0.489, lambda shares: sum(shares) / len(shares)))
    cluster.wait_settled()
    new_keys, refused = (f"new{number}" for number in itertools.count()), []

    def write():
        batch = [*itertools.islice(keys, 20), *itertools.islice(new_keys, 6)]
        try:
            refused.extend(errors(clients[-1].pipeline([("SET", key, 2 * VALUE) for key in batch])))
        except OSError:
            clients.append(cluster.client())
        time.sleep(0.1)

    clients = [cluster.client()]
    with repeating(write):
        cluster["s6"].signal(signal.SIGTERM)
        time.sleep(10)
        # It stays if its neighbour has no room for all its copies.
        cluster["s6"].kill(signal.SIGTERM)
        cluster["s6"].start()
        time.sleep(20)
    promise(not errors(refused, "OOM"), fullness(cluster))


@depends_on_speed
def test_tombstones_do_not_outrun_the_move_of_a_large_slot(new_cluster):
    cluster, slot = new_cluster(servers=4, memory="64M", disks=False, **PATIENT), 10
    client, names = cluster.client(), itertools.count()
    store(client, keys_of(slot, 45_000), VALUE)
    move_slowly(cluster, slot, "30K")

    def is_refused():
        keys = [key_in(slot, f"x{next(names)}".ljust(4000, "k")) for _ in range(2000)]
        return errors(client.pipeline(
            [words for key in keys for words in (("SET", key, 1), ("DEL", key))]), "OOM")

    promise(not within(15, is_refused), fullness(cluster))


@depends_on_speed
def test_keys_that_live_for_100_ms_do_not_fill_a_server(new_cluster):
    client = new_cluster(servers=3, memory="64M", disks=False, **PATIENT).client()
    names, end = itertools.count(), time.monotonic() + 10
    while time.monotonic() < end:
        replies = client.pipeline([("SET", key_in(10, next(names)), 10 * VALUE, "PX", 100)
                                   for _ in range(50)])
        promise(not errors(replies, "OOM"), "a server is full of expired keys")
        time.sleep(0.005)


@depends_on_speed
def test_writes_do_not_queue_for_the_last_of_the_memory(new_cluster):
    cluster, slot, writers = new_cluster(servers=3, memory="96M", **PATIENT), 10, 200
    client, stored, refusals, replies = cluster.client(), [], 0, []
    store(client, keys_of(slot, writers), 4 * VALUE)
    while refusals < 30:
        if client.call("SET", key := key_in(slot, f"b{len(stored)}"), 20 * VALUE) == "OK":
            stored.append(key)
        else:
            refusals += 1
            time.sleep(0.05)

    def write(connection, key):
        time.sleep(random.uniform(0.1, 0.5))
        replies.append(connection.call("SET", key, 4 * VALUE))

    owner = owner_of(cluster, key_in(slot))
    writes = [functools.partial(write, cluster.connect(owner), key)
              for key in keys_of(slot, writers)]
    for _ in range(6):
        client.call("DEL", stored.pop(), stored.pop())
        with starving(cluster[cluster.tablet(slot)["backups"][0]], 40, 2), repeating(*writes):
            time.sleep(4)
        promise(not any("too many requests" in reply for reply in replies), set(replies))


def fill_up(client, slot):
    for size in (100_000, 1000, 10):
        names = (key_in(slot, f"ballast{size}.{number}") for number in itertools.count())
        while client.call("SET", next(names), "v" * size) == "OK":
            pass


@known_issue("journal/bugs/bug-a-full-server-refuses-writes-that-add-nothing.md")
def test_a_full_server_trims_half_of_a_long_list(new_cluster):
    client = new_cluster(servers=3, memory="32M", disks=False, **PATIENT).client()
    for _ in range(120):
        assert isinstance(client.call("RPUSH", key_in(10), *["element" * 4] * 1000), int)
    fill_up(client, 10)
    reply = client.call("LTRIM", key_in(10), 0, 59_999)
    promise(not errors([reply], "OOM"), reply)
