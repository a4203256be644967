#!/usr/bin/python3
"""In the middle of the upgrade, c1 is new and its standby c2 is 0.2.0. The third machine comes back, c1 seats fourth members, and c1
crashes. c2 then never copies anything to the third machine. In the control both coordinators are of 0.2.0."""
# Takes: 51 s
# Needs: RELEASE_GIMBAL
from rig_moves import *

RELEASE, is_control = os.environ["RELEASE_GIMBAL"], os.environ.get("CONTROL")
farm = Farm(servers=5, machines=[0, 0, 1, 1, 2], memory="256M", coordinators=2)
for name in ["c1", "c2"] if is_control else ["c2"]:
    farm.lines[name][0] = RELEASE
with farm:
    farm.kill("c2")
    time.sleep(2)
    farm.start("c2")
    farm.fill(0, 16383, 100, 4000)
    farm.kill("s5")
    wait_until(lambda: all(t["state"] == "ok" and "s5" not in members(t) for t in farm.tablets()), 30) or give_up("no repair")
    farm.start("s5")
    wait_until(lambda: any("s5" in members(t) and t["started"] for t in farm.tablets()), 20) or give_up("s5 got no seat")
    farm.kill("c1")
    healed = wait_until(farm.settled, 45)
    verdict(not healed, f"{sum(len(members(t)) > 3 for t in farm.tablets())} tablets keep a fourth member; the third machine has {farm.server('s5')['records']} of 25000 records")
