#!/usr/bin/env python3
"""The power fails, and a backup stays away, so a server with other slots takes its place. In the recovery the other backup frees the copy that it loaded,
though only the owner has another. The owner then loses its disk, and the slot is on none. CONTROL=1 gives the servers room for it twice."""
from rig_disk import *

TAGS = int(os.environ.get("TAGS", 1))
with Cluster("--memory", "768M" if CONTROL else "256M", servers=5) as c:
    tags = keys_in((slot_of("{t}"), slot_of("{t}") + TAGS - 1), TAGS)
    keys, value = [f"{{{tags[i % TAGS]}}}{i}" for i in range(int(os.environ.get("KEYS", 6000)))], b"v" * 30000
    put(c, keys, value)
    time.sleep(4)
    tablet = lambda: c.tablet(keys[0])

    def cut(emptied):
        running = back if emptied != away else c.servers
        signal_each(c, signal.SIGSTOP, running)
        c.kill(*running)
        shutil.rmtree(f"{c.dir}/{emptied}/data")
        for name in back:
            c.start(name)
        wait_for("the servers", lambda: are_up(c, back) and tablet()["state"] == "unavailable", 30)
        time.sleep(2)

    away = members(tablet())[2]
    back = [name for name in c.servers if name != away]
    cut(away)
    first = subprocess.Popen([GIMBAL, "accept-loss", "0-16383", *AT], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_for("the owner", lambda: (t := tablet())["state"] != "unavailable" and t["owner"] not in t["filling"])
    time.sleep(float(os.environ.get("AFTER", 0.3)))
    before = tablet()
    print("owner", before["owner"], "backups", before["backups"], "filling", before["filling"])
    cut(before["owner"])
    first.kill()
    print("disks", tablet().get("disks"))
    code, said = gimbal("recover", *AT, timeout=30)
    print("recover:", code, said)
    if code:
        print("accept-loss:", gimbal("accept-loss", "0-16383", *AT, timeout=30))
    within(15, lambda: is_healthy(c))
    got = get(c, keys)
    assert not any(map(is_error, got)), set(filter(is_error, got))
lost = len(keys) - got.count(value)
verdict(lost > 0, f"{lost} of {len(keys)} keys are gone after two of three disks were lost; recover exited with {code}")
