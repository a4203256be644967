"""await_cluster.py GIMBAL AT [SERVER...]: a command for `gimbal bench` to run.

Ends when every tablet serves without those servers or, if none are named, when the cluster is
healthy and nothing is moving.
"""

import json
import subprocess
import sys
import time

PATIENCE = 600


def reached(status, gone):
    tablets = status["tablets"]
    if gone:
        return all(t["started"] and gone.isdisjoint([t["owner"], *t["backups"]]) for t in tablets)
    return status["healthy"] and all(tablet["state"] == "ok" for tablet in tablets)


def main(gimbal, at, *gone):
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        result = subprocess.run([gimbal, "status", "--json", "--at", at], capture_output=True)
        if result.returncode == 0 and reached(json.loads(result.stdout), set(gone)):
            return
        time.sleep(0.02)
    sys.exit("the cluster did not recover")


if __name__ == "__main__":
    main(*sys.argv[1:])
