#!/usr/bin/env python3
"""Long keys are deleted while they move to a server that clients fill meanwhile. That takes it past its --memory.

docs/sizing.md promises 1.1 times. Cause: a deletion counts as free, but a copy that lacks the key keeps a tombstone. In a move its slot may
not start again to shed those (FillReservations::MayStartAgain). The coordinator takes the copy away after a second; here it is paused
meanwhile, so that the clients' speed does not matter. With CONTROL=1 clients do not fill the server.
"""
from rig_known import *

with Cluster("--no-disk", "--memory", "64M", servers=6) as c:
    moved, tablets = c.tablet("m"), c.api("status")["tablets"]
    target = outsider(c, moved)
    # The keys are most of the data, as in a set of URLs that have been seen.
    keys = [f"{{m}}{number}:".ljust(1000, "k") for number in range(28_000)]
    require(set(at_owners(c, [("SET", key, 1) for key in keys])) == {"+OK"}, "the keys were not stored")
    # Its other members must have more room than the target, so the fewer of them hold the moved keys, the better.
    holders = {moved["owner"], *moved["backups"]}
    other = min((t for t in tablets if target in [t["owner"], *t["backups"]]), key=lambda t: len(holders & {t["owner"], *t["backups"]}))
    tag = next(tag for tag in map(str, range(10_000)) if other["slots"][0] <= slot_of(tag) <= other["slots"][1])
    sh(f"{GIMBAL} move {slot_of('m')} --to {target} --ownership-first --max-rate 10K --no-wait --at 127.0.0.1:{PORT + 400}")
    time.sleep(1)
    at_owners(c, [("DEL", key) for key in keys[::2]])
    time.sleep(2)
    require(target in c.tablet("m")["filling"], "the move is over")
    os.kill(c.pid("c1"), signal.SIGSTOP)
    with c.connect(other["owner"], timeout=20) as link:
        for batch in range(0 if os.environ.get("CONTROL") else 1000):
            if "+OK" not in pipeline(link, [("SET", f"{{{tag}}}{batch}:{number}", "v" * 5000) for number in range(100)]):
                break
    # Some keys stay, so that the move does not end.
    with c.connect(target, timeout=20) as link:
        require(set(pipeline(link, [("DEL", key) for key in keys[4001::2]])) == {":1"}, "the keys were not deleted")
    time.sleep(1)
    with c.connect(target) as link:
        used = int(link.call("INFO", "memory").split(b"used_memory:")[1].split()[0]) / (64 << 20)
verdict(used > 1.1, f"the deletions took {target} to {used:.2f} times its --memory")
