#!/usr/bin/env python3
"""Hundreds of connections each keep four costly requests on one large hash in flight. Some answers take over 2 s.

That breaks "a running server answers every request within 2 s". It now shows only on a crowded machine. The late answers are refusals of requests
that were pipelined behind others which timed out. With CONTROL=1 there are only four connections.
"""
from rig_known import *

CONNECTIONS, DEPTH, SECONDS = 4 if os.environ.get("CONTROL") else 900, 4, 10
with Cluster("--no-disk", "--memory", "256M", servers=3) as c:
    for part in range(3):
        require(c.ask_owner("HSET", "k", *(word for i in range(25_000) for word in (f"{part}{i}", 1))) == ":25000", "the hash was not made")
    owner, selector, took = c.tablet("k")["owner"], selectors.DefaultSelector(), []

    def send(link, number):
        link.sent_at, link.awaited = time.monotonic(), DEPTH
        link.send(b"".join(resp("HINCRBY", "k", "n", 1) if (number + i) % 10 == 0 else resp("HEXISTS", "k", "n") for i in range(DEPTH)))

    links, end, own_gap = [c.connect(owner) for _ in range(CONNECTIONS)], time.monotonic() + SECONDS, 0
    for number, link in enumerate(links):
        selector.register(link.socket, selectors.EVENT_READ, link)
        send(link, number)
    while (began := time.monotonic()) < end:
        for event, _ in selector.select(0.02):
            link = event.data
            for reply in link.socket.recv(65536).splitlines():
                took.append((time.monotonic() - link.sent_at, reply))
                link.awaited -= 1
            if link.awaited == 0:
                send(link, len(took))
        own_gap = max(own_gap, time.monotonic() - began)
late = [answer for answer in took if answer[0] > 2 + own_gap]
verdict(late, f"{len(late)} of {len(took)} answers took over 2 s, beyond this client's own longest delay of {own_gap:.2f} s; "
              f"the slowest took {max(took)[0]:.2f} s: {max(took)[1][:60]}")
