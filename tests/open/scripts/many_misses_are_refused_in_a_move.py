#!/usr/bin/python3
"""In a move between servers 10 ms apart, with no fault, twelve clients each read 60,000 keys that do not exist, and the new owner answers TRYAGAIN.
CONTROL=1 lets the move end first."""
# Takes: 10 s
from rig_core import *

with distant_cluster(4, 0.005) as cluster:
    tablet, slot = cluster.tablet("{a}"), slot_of("{a}")
    target = outsiders(cluster, tablet)[0]
    with cluster.connect(tablet["owner"]) as link:
        store(link, [("{a}%d" % i, "v" * 1000) for i in range(2000)])
    move(cluster, slot, slot, target, wait=CONTROL, way="ownership-first", **({} if CONTROL else {"max_rate": 100_000}))
    with cluster.connect(target, timeout=20) as link:
        expect("the handover", lambda: not is_error(link.call("GET", "{a}0")))
    requests = [resp("MGET", *("{a}absent:%d:%d" % (client, i) for i in range(60_000))) for client in range(12)]
    links = [cluster.connect(target, timeout=20) for _ in requests]
    for link, request in zip(links, requests):
        link.send(request)
    replies = [link.reply() for link in links]
    errors = list(filter(is_error, replies))
    if cluster.declared_down() or not all(error.startswith("-TRYAGAIN") for error in errors):
        give_up(f"there was a fault: {errors}")
verdict(bool(errors), f"{len(errors)} of 12 reads were refused: {errors[:1]}")
