#!/usr/bin/env python3
"""Four machines run ten servers each. When two of them fall silent, as on a loss of power, no tablet takes a write for 30 s.

README.md promises service within 2 s "after any two crashes", unless the network is congested, and here it is idle. coordinator.md admits the
rule: JudgeNetwork (coordinator/watch/verdict.cc) counts silent servers, not their hosts, so two lost machines pass for congestion.
MACHINES=1 gives over 3 s. EACH=2, servers to a machine, is the control.
"""
from rig_known import *

EACH, MACHINES = int(os.environ.get("EACH", 10)), int(os.environ.get("MACHINES", 2))
with ClusterOnHosts([f"127.0.0.{1 + number % 4}" for number in range(4 * EACH)], memory="64M") as c:
    time.sleep(3)
    require(not c.declared_down() and not c.events("was silent"), "the machine is too busy")
    lost = {name for name, host in c.hosts.items() if int(host[-1]) > 4 - MACHINES}
    hit = lambda tablet: lost & {tablet["owner"], *tablet["backups"]}
    tablets = c.api("status")["tablets"]
    require(all(len(hit(tablet)) < 3 for tablet in tablets), "copies share a machine")
    key = next(key for key in map(str, range(1000)) if hit(c.tablet(key)))
    require(c.ask_owner("SET", key, "before") == "+OK", "the key was not stored")
    for name in lost:
        os.kill(c.pid(name), signal.SIGSTOP)
    began = time.time()
    served = wait_for(lambda: not hit(c.tablet(key)) and c.ask_owner("SET", key, "after") == "+OK", 60)
    took, said = time.time() - began, c.events("congest")
verdict(not served or took > 2, f"{MACHINES} of 4 machines with {EACH} servers each fell silent, which hit {sum(map(bool, map(hit, tablets)))} of "
                                f"{len(tablets)} tablets; one of those took a write after {took:.1f} s; the coordinator said {said[:1]}")
