#!/usr/bin/python3
"""A plain ZADD that is refused for its cost is taken for "sure to succeed", so the import runs the later writes of its file.
CONTROL=1 gives that ZADD an option, which makes the import wait for it."""
# Takes: 10 s
from rig_tools import *

with Local("--no-disk", servers=3) as c:
    client, size = Client(), 400000
    for at in range(0, size, 10000):
        client.do("ZADD", "z", *(word for i in range(at, at + 10000) for word in (i, f"member{i}")))
    with open(f"{c.dir}/commands", "wb") as file:
        file.write(resp("ZADD", "z", *["CH"] * CONTROL, *(word for i in range(0, size, 13) for word in (i * 7919 % size, f"member{i}"))))
        file.writelines(resp("SET", f"later{i}", 1) for i in range(50))
    code, said = run("import", "--file", f"{c.dir}/commands", *SERVERS)
    assert code == 1, said
    later = sum(client.do("GET", f"later{i}") is not None for i in range(50))
    verdict(later, f"{later} later writes ran: {said[:170]}")
