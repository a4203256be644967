#!/usr/bin/python3
"""The coordinator stops, and all three disks hang. The cluster takes writes for 15 s more, until a power cut.
`gimbal recover` goes on without them. CONTROL=1 leaves the coordinator running, and it then refuses."""
# Takes: 25 s
from rig_disks import *

with Cluster(servers=3) as c:
    keys, client = [f"key{i}" for i in range(150)], Client(c)
    put(c, keys, "old")
    time.sleep(6)
    if not CONTROL:
        c.kill("c1")
    threads = [thread for name in c.servers for thread in disk_threads(c, name)]
    with held(threads):
        for key in keys:
            client.must("SET", key, "new")
            time.sleep(0.1)
        signal_each(c, signal.SIGSTOP, c.servers)
        signal_each(c, signal.SIGKILL, c.servers)
        for thread in threads:
            while os.WIFSTOPPED(os.waitpid(thread, 0x40000000)[1]):  # A process ends only when its held threads are reaped.
                pass
    wait_for("the servers to exit", lambda: have_exited(c, c.servers))
    if CONTROL:
        c.kill("c1")
    start_all(c, ["c1", *c.servers])
    wait_for("the servers", lambda: are_up(c, c.servers) and set(states(c)) == {"unavailable"})
    code, said = run("recover", *AT)
    lost = sum(client.must("GET", key) != b"new" for key in keys) if code == 0 else 0
verdict(lost > 50, f"recover exited with {code}, and gave up {lost / 10:.0f} s of writes: {said!r}")
