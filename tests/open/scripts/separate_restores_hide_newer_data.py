#!/usr/bin/python3
"""Two backups are restored with --keep-newer, the older first. Both commands exit with 0, and the older value stays.
CONTROL=1 gives both files to one command."""
# Shows: always
# Takes: 10 s
from rig_disks import *

with Cluster("--no-disk", servers=3) as c:
    files = [f"{c.dir}/older", f"{c.dir}/newer"]
    for file in files:
        Client(c).must("SET", "k", os.path.basename(file))
        must("backup", file, *SERVERS)
    Client(c).must("DEL", "k")
    for given in [files] if CONTROL else [files[:1], files[1:]]:
        must("restore", *given, "--keep-newer", "--slots", "0-16383", *SERVERS)
    value = Client(c).must("GET", "k")
verdict(value != b"newer", f"the restored key is {value}")
