#!/usr/bin/env python3
"""A large TOUCH at a backup, of keys that expire one after another, with no fault and no move. The backup waits for the deletion of those
that have expired, runs the TOUCH again by a later clock, meets the next ones, and so on until it times out. CONTROL=1 asks the owner.
"""
import collections
from rig_protocol import *

CONTROL, KEYS = "CONTROL" in os.environ, int(os.environ.get("KEYS", 10_000))
with Cluster("--no-disk", "--memory", "256M", servers=3) as c:
    tablet, keys = c.tablet("a"), [f"{{a}}{i}" for i in range(KEYS)]
    first_expiry = time.time() + 1
    with c.connect(tablet["owner"]) as link:
        store(link, [(key, "v" * 100, "PXAT", int(first_expiry * 1000) + i) for i, key in enumerate(keys)])
    time.sleep(max(0, first_expiry + 0.02 - time.time()))
    seen, longest, request = collections.Counter(), 0, resp("TOUCH", *keys)
    with c.connect(tablet["owner"] if CONTROL else tablet["backups"][0], timeout=20) as link:
        link.call("READONLY")
        while (began := time.time()) < first_expiry + 3:
            link.send(request)
            reply = link.reply()
            longest = max(longest, time.time() - began)
            seen[reply if is_error(reply) else "answered"] += 1
    if c.declared_down():
        give_up("a server was declared down")
verdict(longest > 0.5, f"the longest TOUCH took {longest:.3f} s: {dict(seen)}")
