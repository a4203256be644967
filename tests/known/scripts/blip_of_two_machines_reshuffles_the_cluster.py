#!/usr/bin/env python3
"""Four machines run six servers each. Two of them are silent for 1.5 s, as when a switch hiccups. Tablets that had both copy at once, and the layout stays changed.

That breaks "a silence of a second or two copies little, and leaves the layout as it was", which held here before silent machines counted as faults.
CONTROL=1 silences one machine.
"""
from rig_suspects import *

cluster = Machines([f"127.0.0.{1 + i % 4}" for i in range(24)], memory="128M")
for name in cluster.servers:
    cluster.commands[name] += " --busy-poll off"
with cluster as c:
    require(set(at_owners(c, [("SET", f"key{i}", b"v" * 10_000) for i in range(12_000)])) == {"+OK"}, "a write was refused")
    time.sleep(2)
    layout = lambda: {tuple(t["slots"]): set(members(t)) for t in c.api("status")["tablets"]}
    before, silent = layout(), [name for name in c.servers if c.hosts[name][-1] in ("4" if CONTROL else "34")]
    c.signal(signal.SIGSTOP, *silent)
    time.sleep(1.5)
    c.signal(signal.SIGCONT, *silent)
    time.sleep(2)
    require(wait_for(c.is_settled, 30), "it did not settle")
    after = layout()
    changed = sum(after.get(slots) != held for slots, held in before.items())
verdict(changed, f"after {len(silent)} servers were silent for 1.5 s, {changed} of {len(before)} tablets are on other servers")
