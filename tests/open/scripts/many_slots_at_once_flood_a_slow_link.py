#!/usr/bin/python3
"""s4 is behind a link of 7 Mbit/s, and is given 16,284 slots of one tiny key each, at --max-rate 100K. In some runs its link is flooded. That is called broken, the move is
overtaken, and writes wait for about a second, also in the slots that s4 had before. CONTROL=1 has no disks, and so no such questions."""
# Takes: 15 s
from rig_load import *
from rig_moves import Client, TAGS

HOSTS = ["10.9.0.3", "10.9.0.4", "10.9.0.5", "10.9.0.2"]
sh("for n in 3 4 5; do ip addr add 10.9.0.$n/32 dev lo; done")
with far_machine() as there, Machines(HOSTS, disks=not CONTROL, at_first=3, here="10.9.0.1", memory="512M", prefixes={"s4": there}) as c:
    connect = lambda: Client([(host, PORT + 4 * i) for i, host in enumerate(HOSTS[:3])])
    took, stop = [], threading.Event()

    def write(slot):
        client = connect()
        while not stop.wait(0.02):
            began = time.time()
            client.call("SET", f"{{{TAGS[slot]}}}", 2)
            took.append(time.time() - began)

    c.start("s4")
    time.sleep(1.5)
    for at in range(0, 16384, 2048):
        require(set(connect().many([("SET", f"{{{TAGS[slot]}}}", 1) for slot in range(at, at + 2048)])) == {"+OK"}, "a write was refused")
    must("move", "0-99", "--to", "s4", *AT)
    time.sleep(2)
    sh("tc qdisc add dev near2 root tbf rate 7mbit burst 64k latency 100ms")
    for slot in 1, 50, 200, 3000, 8000, 12000, 16000:
        threading.Thread(target=write, args=(slot,), daemon=True).start()
    time.sleep(1)
    must("move", "100-16383", "--to", "s4", "--max-rate", "100K", "--copy-first", "--no-wait", *AT)
    time.sleep(5)
    stop.set()
    broken = c.events("a link is broken")
verdict(bool(broken), f"the slowest write took {max(took):.2f} s; {broken[:2]}")
