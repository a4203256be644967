#!/usr/bin/python3
"""0.2.0 leaves a backup without the writes that extended some keys' expiry. docs/operations.md says: "To be sure, make each the owner in turn,
and compare". As owner, the wrong copy expires those keys, and its deletions reach the two right copies, before any backup has been taken.
CONTROL=1 makes only the right members the owner."""
# Takes: 16 s
# Needs: RELEASE_GIMBAL
import random
from rig_disks import *
from rig_copies import ClusterOf

RELEASE = os.path.realpath(os.environ["RELEASE_GIMBAL"])
random.seed(1)
with ClusterOf(RELEASE, servers=4) as c:
    put(c, [f"ballast{i}" for i in range(20000)], "x" * 200)
    owners = {key: t["owner"] for t in c.api("status")["tablets"] if "s2" in t["backups"] for key in keys_in(t["slots"], 24)}
    keys = random.sample(list(owners), len(owners))
    at_owners(c, [("SET", key, "old", "EX", 8) for key in keys])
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
    c.shut_down_and_upgrade()  # This changes no copy.
    start_all(c, ["c1", *c.servers])
    wait_for("the cluster", lambda: are_up(c, c.servers) and is_healthy(c))
    suspects = [key for key in acknowledged if slot_of(key) in before][:5]
    assert set(get(c, suspects)) == {b"new"}
    for key in suspects:
        tablet = c.tablet(key)
        for name in [*tablet["backups"], tablet["owner"]]:
            if not (CONTROL and name == "s2"):
                must("move", slot_of(key), "--to", name, *AT)
                Client(c).must("GETV", key)
    gone = get(c, suspects).count(None)
    verdict(gone, f"after the comparison, {gone} of {len(suspects)} keys with a day to live are gone from the right copies too")
