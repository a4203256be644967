#!/usr/bin/python3
"""After a loss Monday's backup is restored and backup `first` runs. The cluster is flushed, Tuesday's is restored, and backup `second` runs.
A client deletes the keys. `second` is restored with --keep-newer, and then `first`, which is earlier and has the older values. Those replace the
newer ones, with exit code 0. CONTROL=1 leaves the flush out."""
# Takes: 15 s
from rig_tools import *

KEYS = [f"key{i}" for i in range(200)]
with Local("--no-disk", servers=3) as c:
    client = Client()
    backup = lambda name: must("backup", f"{c.dir}/{name}", *SERVERS)
    restore = lambda name: must("restore", f"{c.dir}/{name}", "--keep-newer", "--slots", "0-16383", *SERVERS)
    values = lambda: [client.do("GET", key) for key in KEYS]
    for day in "monday", "tuesday":
        for key in KEYS:
            client.do("SET", key, day)
        backup(day)
    c.kill(*c.servers)
    for name in c.servers:
        c.start(name)
    wait_for("the loss", lambda: run("accept-loss", "0-16383", "--salvage", f"{c.dir}/salvage", *AT)[0] == 0)
    client = Client()
    restore("monday")
    backup("first")
    if not CONTROL:
        wait_for("the flush", lambda: {c.connect(name, timeout=30).call("FLUSHALL") for name in c.servers} == {"+OK"})
        assert set(values()) == {None}
    restore("tuesday")
    backup("second")
    for key in KEYS:
        client.do("DEL", key)
    restore("second")
    assert set(values()) == {b"tuesday"}
    restore("first")
    stale = values().count(b"monday")
    verdict(stale, f"an earlier backup's values replaced {stale} of {len(KEYS)} keys of the latest backup")
