#!/usr/bin/env python3
"""In a cluster of three, a server crashes under writes. Ten seconds later the other two lose power. All disks are sound, and had no alarm.
`gimbal recover` exits with 0, and acknowledged writes that both survivors had held for those ten seconds are gone.
That breaks "if one of them had no alarm, that lacks about the last second at most". Cause: only committed entries are logged, and a
backup learns of the last commit from the owner or in a new epoch. With CONTROL=1 there is a fourth server, so a new epoch starts.
"""
from rig_disk import *
from rig_protocol import tags_of

with Cluster("--memory", "256M", servers=4 if CONTROL else 3) as c:
    first = c.api("status")["tablets"][0]
    tags, acknowledged = tags_of(*first["slots"]), []

    def write():
        with contextlib.suppress(OSError), c.connect(first["owner"]) as link:
            for start in range(0, 10**9, 50):
                keys = [f"{{{tags[n % len(tags)]}}}{n}" for n in range(start, start + 50)]
                link.send(b"".join(resp("SET", key, "new") for key in keys))
                acknowledged.extend(key for key in keys if link.reply() == "+OK")
                if start == 10_000:
                    return c.kill(first["owner"])

    write()
    time.sleep(10)
    assert not any(server["disk"]["alarms"] for server in c.api("status")["servers"])
    c.kill(*c.servers)
    for name in c.servers:
        c.start(name)
    wait_for("the servers", lambda: are_up(c, c.servers) and all(t["state"] == "unavailable" for t in c.api("status")["tablets"]))
    must("recover", *AT)
    replies = at_owners(c, [("GET", key) for key in acknowledged])
    assert not any(map(is_error, replies))
verdict(None in replies, f"recover exited with 0; {replies.count(None)} of {len(replies)} writes from over 10 s before the cut are lost")
