#!/usr/bin/env python3
"""Ten of twelve servers stall for 0.7 s and go on; then one machine loses power (SIGSTOP). Its tablets serve again only after 2.4 s or more.

README.md promises 2 s after any two crashes, with no condition on the network. STALLS=5 repeats the stall every 2 s, and the outage
lasts as long as that goes on (up to 30 s), although every other tablet serves in between. STALLS=0 is the control.
Cause: src/coordinator/watch/verdict.cc, ServerGrace(): while the network counts as congested, a silent server gets kCongestionGrace.
"""
from rig import *

STALLS = int(os.environ.get("STALLS", 1))
with Cluster("--no-disk", "--memory", "256M", servers=12) as c:
    victim = c.tablet("k")["owner"]
    others = [c.pid(name) for name in c.servers if name != victim][:10]
    if c.ask_owner("SET", "k", "v") != "+OK":
        print("set-up failed: the cluster does not serve")
        sys.exit(2)

    def stall(times, pause=0):
        for _ in range(times):
            time.sleep(pause)
            for sign, wait in ((signal.SIGSTOP, 0.7), (signal.SIGCONT, 0)):
                for pid in others:
                    os.kill(pid, sign)
                time.sleep(wait)

    def serves():
        with contextlib.suppress(OSError):
            return (owner := c.tablet("k")["owner"]) != victim and c.connect(owner, timeout=0.2).call("SET", "k", "v") == "+OK"

    time.sleep(2)
    stall(min(STALLS, 1))
    time.sleep(0.1)
    os.kill(c.pid(victim), signal.SIGSTOP)
    began = time.monotonic()
    (more := threading.Thread(target=stall, args=(max(0, STALLS - 1), 1.3))).start()
    while not serves() and time.monotonic() < began + 40:
        time.sleep(0.01)
    took = time.monotonic() - began
    more.join()
verdict(took > 2, f"after {STALLS} stalls of ten servers, a key of the one that fell silent could be written again after {took:.2f} s")
