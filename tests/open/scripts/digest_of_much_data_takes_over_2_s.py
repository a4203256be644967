#!/usr/bin/python3
"""GIMBAL DIGEST of all slots neither answers nor refuses within 2 s at a server that has 48 million small keys.
CONTROL=1 stores a hundredth of them."""
# Takes: 120 s
# Heavy: it needs 10 GB of memory
from rig import *

BATCHES = 480 if os.environ.get("CONTROL") else 48_000
MSET = resp("MSET", *(word for i in range(1000) for word in (f"{{#####}}{i}", "v")))
with Cluster("--no-disk", "--memory", "4G", servers=3) as c:
    links = [c.connect(name, timeout=60) for name in c.servers]
    for batch in range(BATCHES):
        request = MSET.replace(b"#####", b"%05d" % batch)
        replies = (link.send(request) or link.reply() for link in links)
        assert not all(map(is_error, replies)), "every server refused a write"
    began = time.time()
    reply = links[0].call("GIMBAL", "DIGEST", 0, 16383)
    took = time.time() - began
verdict(took > 2, f"the digest of {1000 * BATCHES} keys took {took:.1f} s, and gave {reply if is_error(reply) else len(reply)}")
