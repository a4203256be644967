#!/usr/bin/python3
"""1,000 TLS connections are closed at once, and their clients connect again. A bystander's p99 passes 1.5 times that of
the same time at rest, in each of three rounds. CONTROL=1 has one such client."""
# Takes: 35 s
# Heavy: it needs a quiet machine
import multiprocessing
from rig_load import *

allow_many_connections()
with Cluster("--secure", "--no-disk", servers=3) as c, c.connect(owner := c.tablet("a")["owner"]) as bystander:
    def p99_while(goes_on):
        times = []
        while goes_on():
            began = time.time()
            bystander.call("GET", "a")
            times.append(time.time() - began)
            time.sleep(0.001)
        return 1000 * sorted(times)[len(times) * 99 // 100]

    def p99_for(seconds):
        end = time.time() + seconds
        return p99_while(lambda: time.time() < end)

    def reconnect():
        while True:
            crowd = [c.connect(owner, timeout=20) for _ in range(1 if CONTROL else 1000)]
            theirs.send(b".")
            theirs.recv(1)
            for link in crowd:
                link.__exit__()

    (ours, theirs), rounds = socket.socketpair(), []
    (clients := multiprocessing.Process(target=reconnect, daemon=True)).start()
    for _ in range(3):
        ours.recv(1)
        at_rest = p99_for(1)
        ours.send(b".")
        rounds.append((round(at_rest, 2), round(p99_for(1), 2)))
    clients.kill()
verdict(all(storm > 1.5 * rest for rest, storm in rounds), f"the p99 in ms, at rest and in the storm: {rounds}")
