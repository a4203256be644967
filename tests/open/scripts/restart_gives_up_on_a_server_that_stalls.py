#!/usr/bin/python3
"""A server stalls for 1.5 s during `gimbal restart s1 s2 s3 s4`. The command at once fails with "s1 has not come back", and leaves the others
out, though s1 is back seconds later. 0.2.0 waits, and succeeds. CONTROL=1 has no stall."""
from rig_disks import *

with Cluster(servers=4) as c:
    put(c, [f"key{i}" for i in range(5000)], "v")
    incarnation = lambda: next(s["incarnation"] for s in c.api("status")["servers"] if s["name"] == "s1")
    before = incarnation()
    with c.connect("s1") as idle:  # The server stays for 5 s, to redirect this client.
        idle.call("PING")
        began = time.time()
        command = subprocess.Popen([GIMBAL, "restart", *c.servers, *AT], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        wait_for("the restart", lambda: c.events("s1 is being restarted"))
        time.sleep(0.5)
        if not CONTROL:
            signal_each(c, signal.SIGSTOP, ["s1"])
            time.sleep(1.5)
            signal_each(c, signal.SIGCONT, ["s1"])
    said, took = command.communicate(timeout=90)[0].strip().splitlines()[-1], time.time() - began
    is_back = within(30, lambda: incarnation() != before and are_up(c, c.servers) and is_healthy(c))
    verdict(command.returncode != 0 or not is_back, f"exit {command.returncode} within {took:.1f} s, {said!r}; s1 back: {is_back}, at {time.time() - began:.1f} s")
