#!/usr/bin/python3
"""`gimbal flush --yes=false`, as a script's `--yes=$CONFIRMED` gives it, deletes every key. The control leaves the flag out."""
# Takes: 12 s
from rig_tools import *

with Local(servers=3):
    client, emptied = Client(), []
    for flags in [[]] if CONTROL else [["--yes=false"], ["--yes=no"], ["--yes=0"], ["--yes="]]:
        client.do("SET", "key", "value")
        run("flush", *flags, *SERVERS)
        if client.do("GET", "key") is None:
            emptied.append(" ".join(flags))
verdict(bool(emptied), f"the cluster was emptied by: {emptied}")
