#!/usr/bin/python3
"""A file sets a key twice, and then has a script under its own ONCE name, which sets it last. `gimbal import --file` runs the script before
the second SET, so the final write is lost, and exits with 0. BITOP is reordered in the same way. CONTROL=1 leaves the names out."""
# Takes: 5 s
from rig_tools import *

with Local("--no-disk", servers=3) as c:
    once = lambda seq: "" if CONTROL else f"ONCE 1 {seq}@{int(time.time() * 1000)} 0 "
    with open(f"{c.dir}/commands", "w") as file:
        file.write(f"""SET k first\nSET k second\nSET k third\n{once(1)}EVAL "redis.call('set', KEYS[1], 'last')" 1 k\n"""
                   f"SET {{b}}from first\nSET {{b}}from second\nSET {{b}}from last\n{once(2)}BITOP OR {{b}}to {{b}}from\n")
    code, said = run("import", "--file", f"{c.dir}/commands", *SERVERS)
    assert code == 0, said
    values = [Client().do("GET", key) for key in ("k", "{b}to")]
    verdict(values != [b"last"] * 2, f"the import exited with 0, and the keys have {values} in place of last")
