#!/usr/bin/python3
"""Through the proxy a SET gets UNCERTAIN in a backup's short stall, and the WAITAOF that follows counts the disks of the slot's previous write.
That count is kept. The connection then reads that the SET was applied, and asks again: WAITAOF counts disks that have hung since before the SET.
CONTROL=1 leaves the first WAITAOF out."""
# Takes: 5 s
from rig_disks import *
from rig_proxy import Proxy

with Cluster(servers=3) as c, Proxy("--timeout-ms", 100) as proxy, proxy.connect() as link:
    put(c, ["order", *(f"key{i}" for i in range(200))], "open")
    backup = c.tablet("order")["backups"][:1]
    time.sleep(3)
    threads = [thread for name in c.servers for thread in disk_threads(c, name)]
    with held(threads):
        signal_each(c, signal.SIGSTOP, backup)
        time.sleep(0.02)
        outcome = link.call("SET", "order", "paid").split()[0]
        first = None if CONTROL else link.call("WAITAOF", 1, 1, 100)
        signal_each(c, signal.SIGCONT, backup)
        assert outcome == "-UNCERTAIN", outcome
        wait_for("the write to show", lambda: link.call("GET", "order") == b"paid")
        counts = link.call("WAITAOF", 1, 1, 300)
        files = [path for name in c.servers for path in log_files(c, name)]
        assert any(b"open" in open(path, "rb").read() for path in files)
        having = sum(b"paid" in open(path, "rb").read() for path in files)
    verdict(not is_error(counts) and counts != [":0", ":0"] and not having,
            f"the SET got {outcome} (first WAITAOF: {first}) and was read back; it is in {having} data files, and WAITAOF says {counts}")
