#!/usr/bin/python3
"""0.2.0 leaves one backup without some writes; the other two copies are right, and clients read the right values. The changelog says to
upgrade, and after that to find and mend. But the rolling upgrade promotes and copies the wrong copy, so acknowledged writes vanish from
all three, and the documented search then no longer prints their slots.
HOW=term restarts by SIGTERM, as systemd and Kubernetes do; HOW=restart by SIGUSR2, where keys whose expiry was extended are lost.
CONTROL=1 looks before the upgrade."""
# Takes: 48 s
# Needs: RELEASE_GIMBAL
import random
from rig_disks import *
from rig_copies import ClusterOf

RELEASE, HOW = os.path.realpath(os.environ["RELEASE_GIMBAL"]), os.environ.get("HOW", "term")
random.seed(1)
with ClusterOf(RELEASE, servers=4) as c:
    put(c, [f"ballast{i}" for i in range(20000)], "x" * 200)
    owners = {key: t["owner"] for t in c.api("status")["tablets"] if "s2" in t["backups"] for key in keys_in(t["slots"], 24)}
    keys = random.sample(list(owners), len(owners))
    at_owners(c, [("SET", key, "old", *(["EX", 8] if HOW == "restart" else [])) for key in keys])
    time.sleep(1)
    links = [c.connect(owners[key], timeout=20) for key in keys]
    with cut_off(c, "s2"):
        for link, key in zip(links, keys):
            link.send(resp("SET", key, "new", "EX", 86400))
        acknowledged = [key for link, key in zip(links, keys) if link.reply() == "+OK"]
        time.sleep(0.5)
    for link in links:
        link.call("WAITAOF", 1, 0, 5000)
        time.sleep(0.01)
    time.sleep(7)
    wait_for("three copies", lambda: is_healthy(c))

    def differing():
        digests = [pipeline(port_of(c, name), [("GIMBAL", "DIGEST", 0, 16383)])[0] for name in c.servers]
        return {slot for slot, each in enumerate(zip(*digests)) if len(set(each) - {None}) > 1}

    before = differing()
    assert before and set(get(c, acknowledged)) == {b"new"}, "0.2.0 left no wrong backup this time"
    if not CONTROL:
        for name in ["c1", *c.servers]:
            edit_run(c, name, RELEASE, GIMBAL)
            signal_each(c, signal.SIGUSR2 if HOW == "restart" and name != "c1" else signal.SIGTERM, [name])
            wait_for("its exit", lambda: have_exited(c, [name]))
            time.sleep(0.5)
            c.start(name)
            wait_for("its return", lambda: are_up(c, c.servers) and is_healthy(c))
            time.sleep(1)
            if HOW == "term":
                must("rebalance", *AT)
        time.sleep(2)
    after = differing()
    gone = [key for key, value in zip(acknowledged, get(c, acknowledged)) if value in (b"old", None) and slot_of(key) not in after]
    verdict(gone, f"{len(before)} slots had one wrong backup, and {len(after)} differ now; {len(gone)} acknowledged writes are gone from all three copies")
