#!/usr/bin/python3
"""A backup of 0.1.0 misses some writes, and the upgrade begins before the repair has settled. Afterwards it passes for having them: it
gives stale reads and keeps deleted keys, and once it owns the slots the writes are gone. The control runs GIMBAL throughout."""
# Takes: 10 s
# Needs: OLD_GIMBAL
from rig_copies import *

with ClusterOf(GIMBAL if CONTROL else os.environ["OLD_GIMBAL"], servers=4) as c:
    tablets = [tablet for tablet in c.api("status")["tablets"] if "s2" in tablet["backups"]]
    owners = {key: tablet["owner"] for tablet in tablets for key in keys_in(tablet["slots"], 4)}
    put(c, list(owners), "old")
    time.sleep(1)
    writes = [("DEL", key) if i % 2 else ("SET", key, "new") for i, key in enumerate(owners)]
    links = [c.connect(owners[write[1]], timeout=20) for write in writes]
    with cut_off(c, "s2"):
        for link, write in zip(links, writes):
            link.send(resp(*write))
        for _ in range(2):  # The second signal makes it save and exit at once.
            signal_each(c, signal.SIGTERM, ["s2"])
            time.sleep(0.05)
        acknowledged = [write[1] for link, write in zip(links, writes) if not is_error(link.reply())]
        wait_for("s2 to exit", lambda: have_exited(c, ["s2"]))
    assert b"old" not in get(c, acknowledged)

    c.shut_down_and_upgrade()
    for name in ["c1", *c.servers]:
        c.start(name)
    wait_for("three copies", lambda: are_up(c, c.servers) and is_healthy(c), 40)

    stale = pipeline(port_of(c, "s2"), [("GET", key) for key in acknowledged], first=[("READONLY",)]).count(b"old")
    must("move", "0-16383", "--to", "s2", *AT)
    lost = get(c, acknowledged).count(b"old")
    verdict(stale + lost > 0, f"of {len(acknowledged)} acknowledged SETs and DELs, {stale} are missing at a backup of a healthy "
                              f"cluster, and {lost} at the owner after a move")
