#!/usr/bin/python3
"""After an accepted loss a slot serves from an old disk. Clients write to it: SADD, SREM, ZADD, SETBIT and PERSIST, which
happen to agree with the stale values. `restore --keep-newer` then undoes these acknowledged writes, though they came after the backup.
CONTROL=1 has each write change something too."""
# Takes: 12 s
from rig_disks import *

# At first; before the backup; after the loss; the same in the control; the read.
CASES = {
    "sadd": ("SADD K a b", "SREM K a", "SADD K a", "SADD K a c", "SISMEMBER K a"),
    "srem": ("SADD K b c", "SADD K a", "SREM K a", "SREM K a c", "SISMEMBER K a"),
    "zadd": ("ZADD K 1 a", "ZADD K 2 a", "ZADD K 1 a", "ZADD K 3 a", "ZSCORE K a"),
    "setbit": ("SETBIT K 3 1", "SETBIT K 3 0", "SETBIT K 3 1", "SETBIT K 4 1", "GETBIT K 3"),
    "persist": ("SET K v", "EXPIRE K 1000", "PERSIST K", "SET K v", "TTL K"),
}
with Cluster(servers=7) as c:
    client, file = Client(c), f"{c.dir}/backup"
    step = lambda i: {name: client.must(*case[i].replace(" K", " {t}" + name).split()) for name, case in CASES.items()}
    step(0)
    time.sleep(1.5)
    old = c.tablet("t")["backups"][0]
    c.kill(old)
    wait_for("the repair", lambda: old not in members(c.tablet("t")) and is_healthy(c))
    step(1)
    must("backup", file, "--servers", f"127.0.0.1:{port_of(c, c.tablet('t')['owner'])}")
    cut_the_power(c, members(c.tablet("t")))
    wait_for("the loss", lambda: c.tablet("t")["state"] == "unavailable")
    c.start(old)
    wait_for("the old disk", lambda: are_up(c, [old]))
    assert run("accept-loss", "0-16383", *AT, cwd=c.dir)[0] == 0
    step(3 if CONTROL else 2)
    before = step(4)
    must("restore", file, "--keep-newer", "--slots", slot_of("t"), "--servers", f"127.0.0.1:{port_of(c, old)}")
    undone = {name: (before[name], after) for name, after in step(4).items() if after != before[name]}
verdict(bool(undone), f"reads before and after the restore: {undone}")
