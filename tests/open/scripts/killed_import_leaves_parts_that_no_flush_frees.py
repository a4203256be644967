#!/usr/bin/python3
"""An import is killed in the middle of a large list. The parts that it sent keep their memory after a flush.
CONTROL=1 lets it finish."""
# Takes: 20 s
from rig_tools import *

with Local("--no-disk", servers=3) as cluster, Redis() as source:
    for _ in range(300):
        source.call("RPUSH", "list", *["x" * 1000] * 100)
    client = Client()
    used = lambda: int(client.do("INFO", "memory").split(b"\nused_memory:")[1].split()[0])
    empty = used()
    tool = subprocess.Popen([GIMBAL, "import", "--redis", source.address, "--max-rate", "5M", *SERVERS], stderr=subprocess.DEVNULL)
    wait_for("the first parts", lambda: used() > empty + 12e6)
    if not CONTROL:
        tool.kill()
    tool.wait()
    must("flush", "--yes", *SERVERS)
    time.sleep(10)
    kept = used() - empty
verdict(kept > 8e6, f"{kept} bytes are still in use 10 s after the flush")
