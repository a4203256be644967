#!/usr/bin/python3
"""The mending steps of docs/operations.md stop, since a server crashes after they have emptied the slot. Run again once the cluster is healthy, they
replace right.gbk with a backup of the empty slot, and exit with 0. Every key of the slot is gone.
CONTROL=1 has no crash, and also runs the steps twice."""
import re
from rig_disks import *

page = open(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../docs/operations.md")).read()
MEND = re.findall(r"```sh\n(.*?)```", page.partition("## Finding and mending")[2], re.S)[1]
with Cluster(servers=4) as c:
    keys = [f"{{a}}{i}" for i in range(500)]
    put(c, keys + [f"other{i}" for i in range(500)], "v")

    def mend():
        right, *others = members(c.tablet("a"))
        return subprocess.Popen(["sh", "-c", MEND], cwd=c.dir, stdout=subprocess.DEVNULL, env=os.environ | dict(
            PATH=f"{os.path.dirname(GIMBAL)}:{os.environ['PATH']}", GIMBAL_AT=AT[1], SLOT=str(slot_of("a")), RIGHT=right,
            OTHERS=" ".join(others), SEED=f"127.0.0.1:{port_of(c, right)}"))

    owner, _, last = members(c.tablet("a"))
    first = mend()
    if not CONTROL:
        with c.connect(owner) as link:
            wait_for("the deletions", lambda: link.call("CLUSTER", "COUNTKEYSINSLOT", slot_of("a")) != ":500")
        c.kill(last)
    codes = [first.wait(60)]
    if not CONTROL:
        c.start(last)
    wait_for("health", lambda: are_up(c, c.servers) and is_healthy(c))
    codes.append(mend().wait(60))
    gone = get(c, keys).count(None)
    verdict(gone and codes[1] == 0, f"the two runs exited with {codes}; {gone} of 500 keys are gone")
