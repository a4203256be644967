#!/usr/bin/python3
"""`gimbal shutdown` is given while a server is between the two runs of a `gimbal restart`. It exits with 0, but that server
starts again and stays up. CONTROL=1 waits for the restart to end."""
# Takes: 15 s
from rig_disks import *

with Cluster(servers=5) as c:
    put(c, [f"k{i}" for i in range(20000)], "v" * 500)
    restart = subprocess.Popen([GIMBAL, "restart", "s3", *AT], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if CONTROL:
        restart.wait(20)
    wait_for("the end of its first run", lambda: "it has saved everything" in c.read("s3/log"))
    code, said = gimbal("shutdown", *AT)
    within(5, lambda: have_exited(c, c.servers))
    running = [name for name in c.servers if c.pid(name)]
    restart.kill()
verdict(code == 0 and bool(running), f"shutdown exited with {code}: {said} Still running: {running}")
