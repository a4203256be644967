#!/usr/bin/env python3
"""Two crashes, with about 3,600 tablets, links of 100 Mbit/s and 900 stock clients that keep reloading the map: the outage is over the promised 2 s.

Cause: no rate limits CLUSTER SLOTS, and its replies fill the links that the failover needs. With CONTROL=1 the crowd sends PING instead.
RATE=10gbit and TABLETS=60 are controls too. Needs unshare, ip and tc.
"""
from rig_suspects import *
import asyncio, concurrent.futures, multiprocessing

RATE, TABLETS, CROWD = os.environ.get("RATE", "100mbit"), int(os.environ.get("TABLETS", 4000)), 900
KEYS = [f"key{i}" for i in range(20)]


def split(tablet):
    for slot in range(tablet["slots"][0] + 1, tablet["slots"][1], 2 * 16384 // TABLETS + 1):
        wait_for(lambda: quietly(lambda: c.api("moves", slots=[slot, slot], to=tablet["backups"][0])), 2)


async def reload_the_map(port):
    while True:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write((resp("PING") if CONTROL else resp("CLUSTER", "SLOTS")) + resp("QUIT"))
            while await reader.read(1 << 20):
                pass
            writer.close()
        await asyncio.sleep(1)


async def crowd():
    await asyncio.gather(*(reload_the_map(PORT + 4 * (i % 3)) for i in range(CROWD)))


def serves(key):
    port = PORT
    for _ in range(3):
        with contextlib.suppress(OSError), Link(port) as link:
            if not (reply := link.call("SET", key, "v")).startswith("-MOVED"):
                return reply == "+OK"
            port = int(reply.rsplit(":")[-1])


def outage(key):
    while not serves(key) and time.monotonic() < began + 30:
        time.sleep(0.1)
    return time.monotonic() - began


enter_a_network_of_its_own()
sh("ip link set lo mtu 1500")
with Cluster("--no-disk") as c:
    with concurrent.futures.ThreadPoolExecutor(20) as pool:
        list(pool.map(split, c.api("status")["tablets"]))
    require(wait_for(lambda: all(t["state"] == "ok" for t in c.api("status")["tablets"]), 20), "the moves did not end")
    tablets = c.api("status")["tablets"]
    require(len(tablets) > 0.8 * TABLETS, f"there are only {len(tablets)} tablets")
    sh("tc qdisc add dev lo root handle 1: htb")
    for n, (server, side) in enumerate(((server, side) for server in range(5) for side in ("sport", "dport")), 10):
        sh(f"tc class add dev lo parent 1: classid 1:{n} htb rate {RATE} burst 256k && tc qdisc add dev lo parent 1:{n} bfifo limit 500000")
        sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip {side} {PORT + 4 * server} 0xfffc flowid 1:{n}")
    require(all(map(serves, KEYS)), "a write failed before the crashes")
    # In a process of its own, the crowd cannot delay the one that measures.
    multiprocessing.Process(target=lambda: asyncio.run(crowd()), daemon=True).start()
    time.sleep(2)
    c.kill("s4", "s5")
    began = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(len(KEYS)) as pool:
        took = max(pool.map(outage, KEYS))
verdict(took > 2, f"{len(tablets)} tablets, {RATE}: {len(KEYS)} keys could be written again after {took:.1f} s (30 is the most tried)")
