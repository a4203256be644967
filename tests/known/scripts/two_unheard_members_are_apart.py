#!/usr/bin/env python3
"""s1 and s2 reach only s3, s4 and clients: neither the coordinator nor each other. Writes to their common tablets fail for good.

Only they know of the link between them, and the coordinator hears neither. CONTROL=1 leaves that link whole.
It needs root, nft and setpriv, and a network of its own.
"""
from rig_suspects import *

os.environ["PATH"] += ":/usr/sbin:/sbin"
cluster = Machines([f"127.0.0.{i}" for i in range(1, 6)], prefixes={f"s{i}": f"setpriv --regid {1000 + i} --clear-groups" for i in (1, 2)})
for name in cluster.servers:
    cluster.commands[name] += " --busy-poll off"
rules = f"meta skgid {{ 1001, 1002 }} tcp dport {PORT + 400}-{PORT + 403} drop;"
if not CONTROL:
    rules += f"meta skgid 1001 tcp dport {PORT + 4}-{PORT + 7} drop; meta skgid 1002 tcp dport {PORT}-{PORT + 3} drop;"
with cluster as c:
    require(wait_for(c.is_settled, 10), "it is not healthy")
    tablet = next(t for t in c.api("status")["tablets"] if t["owner"] in ("s1", "s2") and {"s1", "s2"} <= set(members(t)))
    key, seen = keys_in(tablet["slots"], 1)[0], []
    sh(f"nft 'add table inet wall; add chain inet wall out {{ type filter hook output priority 0; {rules} }}'")
    for _ in range(5):
        time.sleep(4)
        seen.append((json.loads(gimbal("status", "--json", *AT)[1])["healthy"], c.ask_owner("SET", key, 1)[:30], str(c.ask_owner("GET", key))[:30]))
    sh("nft delete table inet wall")
verdict(all(reply != "+OK" for _, reply, _ in seen), f"(healthy, SET, GET) every 4 s or more: {seen}")
