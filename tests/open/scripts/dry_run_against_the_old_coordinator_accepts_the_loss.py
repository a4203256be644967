#!/usr/bin/python3
"""The package has been upgraded and nothing restarted, so the command is 0.2.0's and the cluster 0.1.0's, which ignores `dry_run`.
`gimbal accept-loss --dry-run` then empties the slots of three servers that are only paused. In the control the cluster is 0.2.0's."""
# Takes: 7 s
# Needs: OLD_GIMBAL
from rig_tools import *

with Local(servers=7, program=GIMBAL if CONTROL else OLD_GIMBAL) as cluster:
    Client().do("SET", "key", "value")
    tablet = cluster.tablet("key")
    paused = [cluster.pid(name) for name in (tablet["owner"], *tablet["backups"])]
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    wait_for("the verdicts", lambda: len(cluster.declared_down()) == 3, 60)

    code, said = run("accept-loss", "0-16383", "--dry-run", *AT)

    time.sleep(2)
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    time.sleep(2)
    cluster.settle()
    value = Client().call("GET", "key")
verdict(value != b"value", f"with every server back the key is {value}; the dry run exited with {code}: {said[:250]}")
