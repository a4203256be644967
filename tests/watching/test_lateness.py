"""After an incident, an operator finds what made reads late."""

import re
import time

from harness import key_in, wait_until
from harness.background import repeating, starving

from .test_dashboard import browser  # noqa: F401


def reading(connection, key):
    def read():
        connection.pipeline([("GET", key)] * 10)
        # A stall makes only one pipeline late, and that must be over 0.1% of the reads.
        time.sleep(0.001)

    return read


def total(cluster, figure, name):
    servers = cluster.http("/v1/lateness")["servers"]
    return sum(sum(server[figure]) for server in servers if server["name"] == name)


def test_a_server_that_stalls_is_named_with_its_late_reads(cluster, browser):  # noqa: F811
    slow = cluster.tablet(5)["owner"]
    bidder = cluster.connect(slow)
    bidder.call("CLIENT", "SETNAME", "bidder")
    with starving(cluster[slow], 40, 160), repeating(reading(bidder, key_in(5))):
        wait_until(lambda: total(cluster, "late", slow) > 50, "late reads")
    wait_until(lambda: cluster.events(f" at {slow}, with a p99 of "), "the event")
    assert [["get", key_in(5), "(slot 5)"], "bidder"] in [[entry[3], entry[5]] for entry in
                                                          bidder.call("SLOWLOG", "GET", -1)]

    browser.open(cluster["c1"])
    browser.await_text("#spells", f" at {slow}, with a p99 of ")
    titles = browser.run("[...document.querySelectorAll('#lateness i')].map((mark) => mark.title)")
    assert any(re.match(rf"{slow} at [\d:]+: [1-9].* reads late", title) for title in titles)


def test_a_job_that_holds_reads_up_is_named_with_its_key(cluster):
    owner, big = cluster.tablet(5)["owner"], key_in(5)
    job, bidder = cluster.connect(owner), cluster.connect(owner)
    job.call("CLIENT", "SETNAME", "job")
    # Writes that are put off for their cost count as reads, so large ones could begin a spell.
    for first in range(0, 50_000, 50):
        job.call("HSET", big, *(word for at in range(first, first + 50) for word in (at, "v")))
    # Otherwise a costly one could share a report with the first late reads, and be named.
    wait_until(lambda: not bidder.call("GET", key_in(6)) and total(cluster, "reads", owner) > 10,
               "a later report")
    # The stalls make sure that reads are late, however fast this machine runs the job.
    with starving(cluster[owner], 40, 160), \
            repeating(lambda: job.call("HGETALL", big), reading(bidder, key_in(6))):
        wait_until(lambda: total(cluster, "late", owner) > 200, "late reads")
    [event, *_] = wait_until(lambda: cluster.events(f"it ran `hgetall {big}` for "), "the event")
    assert "(job)" in event


def test_reads_that_a_gateway_gave_up_are_counted(new_cluster):
    cluster = new_cluster(gateways=True)
    tablet = cluster.tablet(5)
    entry = cluster.outsiders(tablet)[0]
    bidder = cluster.connect_gateway(entry)
    assert bidder.call("GET", key_in(5)) is None
    bidder.call("GIMBAL", "OPTIONS", "read-deadline-ms", 10)
    holders = [cluster[name] for name in (tablet["owner"], *tablet["backups"])]
    for holder in holders:
        holder.pause()
    bidder.send("MGET", *(key_in(slot) for slot in range(20)))
    bidder.read()
    for holder in holders:
        holder.resume()
    wait_until(lambda: cluster.events("Gateways gave up on 20"), "the event")
    assert total(cluster, "given_up", entry) == 20
