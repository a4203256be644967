#!/usr/bin/env python3
"""Three machines run two servers each, 47% full, with the balancer off. s6 is restarted, so s5 is given every tablet. The other two machines then crash and
return, so s5 owns every tablet. Clients add 3% more. s5 passes on only backups' copies and has none, so every write gets OOM for good, beside an empty s6.
PIN=1 replaces the crashes by an operator's moves of each tablet to one of its backups. CONTROL=1 leaves the crashes or moves out.
"""
from rig_suspects import *

cluster = Machines([f"127.0.0.{x}" for x in "112233"], memory="48M")
for name in cluster.servers:
    cluster.commands[name] += " --busy-poll off"
with cluster as c:
    count, value = 0, b"v" * 2000

    def add(keys):
        global count
        count += keys
        time.sleep(0.05)
        return quietly(lambda: at_owners(c, [("SET", f"key{count - i}", value) for i in range(keys)])) or []

    while sum(fullness(c).values()) / 6 < 0.47:
        require(set(add(200 if max(fullness(c).values()) < 0.42 else 30)) == {"+OK"}, "a write was refused")
    c.signal(signal.SIGTERM, "s6")
    require(wait_for(lambda: c.children["s6"].poll() is not None, 30), "s6 did not exit")
    require(wait_for(c.is_settled, 20), "it is not healthy without s6")
    c.start("s6")
    require(wait_for(lambda: c.answers_200("s6", "readyz"), 20), "s6 is not ready")
    if not CONTROL and os.environ.get("PIN") == "1":
        for tablet in c.api("status")["tablets"]:
            must("move", "{}-{}".format(*tablet["slots"]), "--to", next(name for name in tablet["backups"] if name != "s5"), *AT)
    elif not CONTROL:
        c.kill("s1", "s2", "s3", "s4")
        time.sleep(2)
        c.start("s1", "s2", "s3", "s4")
        time.sleep(3)
    require(wait_for(c.is_settled, 30), "it is not healthy again")
    for _ in range(250):
        add(8)
    time.sleep(10)
    refused = sum(reply.startswith("-OOM") for _ in range(10) for reply in add(8))
    healthy, after = c.api("status")["healthy"], fullness(c)
verdict(refused, f"{refused} of 80 writes got OOM after 10 s of rest; healthy: {healthy}; fullness {after}")
