#!/usr/bin/python3
"""The largest RPUSH and MSET that a server accepts take more than 30 ms of its CPU time. It shows on a crowded machine.
CONTROL=1 sends a tenth as much."""
# Takes: 10 s
# Heavy: it needs a crowded machine
from rig_load import *

with Cluster("--no-disk", servers=3) as c, c.connect(owner := c.tablet("a")["owner"], timeout=20) as link:
    def cost(request):
        """In ms, or None if it is refused."""
        link.send(request[:-2])
        time.sleep(0.1)  # Reading the request is not counted.
        before = cpu_seconds(c.pid(owner))
        link.send(request[-2:])
        reply = link.reply()
        return None if is_error(reply) else round(1000 * (cpu_seconds(c.pid(owner)) - before))

    costs = {}
    for name, words in ("RPUSH", lambda n, turn: [f"{{a}}list{turn}", *range(n)]), ("MSET", lambda n, turn: [w for i in range(n) for w in (f"{{a}}{turn}:{i}", 1)]):
        size = 65_000 if name == "RPUSH" else 32_000
        while cost(resp(name, *words(size, "trial"))) is None:
            size = size * 9 // 10
        costs[name] = sorted(filter(None, (cost(resp(name, *words(size // 10 if CONTROL else size, turn))) for turn in range(9))))
verdict(any(ms[len(ms) // 2] > 30 for ms in costs.values()), f"they took these ms of CPU time: {costs}")
