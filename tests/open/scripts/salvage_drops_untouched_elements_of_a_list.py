#!/usr/bin/python3
"""Ten elements are removed from inside a list by LREM, and a backup is taken. After a loss in a move, with older disks, the
`gimbal restore` that `gimbal accept-loss` prints exits with 0, and the list lacks its last ten elements. Nobody removed those, no
write of the list was lost, and both the disks and the backup have them. In the control the ten are changed by LSET instead."""
# Takes: 15 s
from rig_disks import *

with Cluster(servers=6) as c:
    tablet = c.api("status")["tablets"][0]
    (first, last), donors = tablet["slots"], members(tablet)
    put(c, keys_in([first, first + 100], 2000, "ballast"), "x" * 3000)  # Keeps the capped move from reaching the list.
    key, jobs = keys_in([last - 10, last], 1)[0], [b"job%d" % i for i in range(12000)]
    client = Client(c)
    for at in range(0, len(jobs), 2000):
        client.must("RPUSH", key, *jobs[at:at + 2000])
    must("shutdown", *AT)
    wait_for("the stop", lambda: have_exited(c, c.servers))
    for name in donors:
        shutil.copytree(f"{c.dir}/{name}/data", f"{c.dir}/{name}/old-disk")
    start_all(c, c.servers)
    wait_for("the start", lambda: are_up(c, c.servers) and is_healthy(c))

    client = Client(c)
    for i in range(11980, 11970, -1):
        if CONTROL:
            client.must("LSET", key, i, jobs[i])
        else:
            client.must("LREM", key, -1, jobs.pop(i))
    must("backup", f"{c.dir}/backup.gimbal", *SERVERS)
    target = next(name for name in c.servers if name not in donors)
    must("move", f"{first}-{last}", "--to", target, "--new-backups", "--ownership-first", "--max-rate", "50K", "--no-wait", *AT)
    wait_for("the handover", lambda: c.tablet(key)["owner"] == target and c.tablet(key)["started"])
    client.must("LPUSH", key, "urgent")
    jobs.insert(0, b"urgent")

    cut_the_power(c, donors)
    for name in donors:
        wipe(c, name)
        os.rename(f"{c.dir}/{name}/old-disk", f"{c.dir}/{name}/data")
    start_all(c, donors)
    wait_for("the loss", lambda: are_up(c, c.servers) and c.tablet(key)["state"] == "unavailable")
    code, said = run("accept-loss", "0-16383", "--salvage", f"{c.dir}/salvage.gimbal", *AT)
    assert code == 0, said
    advised = said.split("gimbal restore ")[1].splitlines()[0].replace("BACKUP", f"{c.dir}/backup.gimbal").split()
    must("restore", *advised, *SERVERS)
    got = Client(c).must("LRANGE", key, 0, -1)
    missing = sorted(set(jobs) - set(got))
    verdict(got != jobs, f"restore exited with 0; {len(missing)} elements that nobody removed are missing: {missing[:3]}")
