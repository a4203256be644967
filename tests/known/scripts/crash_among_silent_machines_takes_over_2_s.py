#!/usr/bin/env python3
"""One machine loses power while nine others stall for 4 s. Tablets that have no member among the nine wait for all of that.

The interface promises service within 2 s of any two crashes. Cause: nothing tells the crashed machine from the stalled ones, and a silence
that two faults cannot explain is waited for (IsConfined, in src/coordinator/watch). With CONTROL=1 nobody stalls.
"""
from rig_operations import *

enter_private_network()
SERVERS = {f"s{i}": f"127.0.1.{i}" for i in range(1, 15)}
with Deployment() as d:
    d.etcd("e1", {"e1": "127.0.0.1"})
    d.coordinator("c1", "127.0.0.1", ["127.0.0.1"])
    for name, address in SERVERS.items():
        d.server(name, address)
    d.begin(len(SERVERS))
    time.sleep(2)
    tablet = d.api("status")["tablets"][0]
    key = next(key for key in map(str, range(100000)) if slot_of(key) <= tablet["slots"][1])
    stalled = [] if CONTROL else [name for name in SERVERS if name not in [tablet["owner"], *tablet["backups"]]][:9]

    def send(how, names):
        for name in names:
            d.processes[name].send_signal(how)

    send(signal.SIGSTOP, [*stalled, tablet["owner"]])
    threading.Timer(4, send, (signal.SIGCONT, stalled)).start()
    took = holds_within(30, lambda: any(ask(SERVERS[name], PORT, "SET", key, "v", timeout=0.1) == "+OK" for name in tablet["backups"]))
verdict(took is None or took > 2, f"with {len(stalled)} other machines stalled for 4 s, a key of the one that lost power could be written " +
        (f"after {took:.2f} s" if took else "not within 30 s"))
