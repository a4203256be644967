#!/usr/bin/env python3
"""With no fault, a move of one large slot to three new servers is cancelled after 25 MB of it were rewritten. The old members, 55% full,
are said to have run out of memory, and the cancellation is overtaken. It takes disks; NO_DISK=1 leaves them out. CONTROL=1 has a slot that fits twice.
"""
from rig_protocol import *

with Cluster(*["--no-disk"] * ("NO_DISK" in os.environ), "--memory", "256M", servers=6) as c:
    tablet, slot = c.tablet("a"), slot_of("a")
    source, target = tablet["owner"], outsiders(c, tablet)[0]
    other = next(key for key in map(str, range(1000)) if (t := c.tablet(key))["owner"] == source and t["slots"] != tablet["slots"])
    with c.connect(source) as link:
        store(link, [(f"{{a}}{i}", "v" * 1000) for i in range(60_000 if "CONTROL" in os.environ else 140_000)])
    time.sleep(1.5)
    number = move(c, slot, slot, target, wait=False, way="ownership-first", max_rate=2_000_000, new_backups=True)
    expect("the handover", lambda: (t := c.tablet("a"))["owner"] == target and t["started"])
    with c.connect(target) as link:
        store(link, [(f"{{a}}{i}", "w" * 1000) for i in range(int(os.environ.get("REWRITTEN_KEYS", 25_000)))])
    cancel = subprocess.Popen([GIMBAL, "cancel", str(number), "--at", f"127.0.0.1:{PORT + 400}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    replies, until = [], time.time() + 40
    with c.connect(source) as link:
        while cancel.poll() is None and time.time() < until:
            replies.append(link.call("SET", other, "v"))
            time.sleep(0.005)
    cancel.kill()
    print("at rest within 30 s more:", bool(wait_for(lambda: is_at_rest(c.tablet("a")), 30)))
    status, now = c.api(f"moves/{number}"), c.tablet("a")
    print(*c.events("")[-4:], [s["memory_used"] >> 20 for s in c.api("status")["servers"]], sep="\n")
refused = list(filter(is_error, replies))
verdict(refused or status["state"] != "cancelled" or now["owner"] != source,
        f"the move from {members(tablet)} is {status['state']} ({status['why']}); the slot is at {members(now)}, of which {now['filling']} are filling; "
        f"{len(refused)} of {len(replies)} SETs in another tablet were refused {refused[:1]}")
