#!/usr/bin/python3
"""Beside two writers of one slot, one of counters and one of a large sorted set, FLUSHALL through the proxy takes tens of
seconds for 201 keys. CONTROL=1 stops the writers just before it."""
# Takes: 24 s
# Heavy: its writers take three cores
import multiprocessing, random
from rig_clients import *


def write(counters, stop):
    with Link(PROXY_PORT, timeout=30) as link:
        while not stop.is_set():
            if counters:
                link.send(b"".join(resp("INCR", f"{{h}}{i}") for i in range(200)))
                assert not any([is_error(link.reply()) for _ in range(200)])
            else:
                assert link.call("ZADD", "{h}z", *[random.random() for _ in range(2000)]) == ":1000"


with Cluster("--memory", "512M", "--no-disk", servers=3) as c, Proxy() as proxy:
    stop = multiprocessing.Event()
    writers = [multiprocessing.Process(target=write, args=(kind, stop), daemon=True) for kind in (True, False)]
    for writer in writers:
        writer.start()
    time.sleep(10)
    assert proxy.ask("DBSIZE") == ":201" and all(writer.is_alive() for writer in writers)
    if CONTROL:
        stop.set()
    began = time.time()
    try:
        reply = proxy.connect(timeout=12).call("FLUSHALL")
        assert reply == "+OK", reply
    except TimeoutError:
        reply = None
    took = time.time() - began
    stop.set()
    for writer in writers:
        writer.join()
verdict(reply is None, f"FLUSHALL of 201 keys had {reply or 'no reply'} after {took:.1f} s")
