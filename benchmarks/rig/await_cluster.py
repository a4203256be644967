"""await_cluster.py GIMBAL AT CONDITION [ARGUMENT...]: a command for `gimbal bench` to run.

Ends when the condition, one of the functions below, holds of the cluster's status.
"""

import json
import subprocess
import sys
import time

PATIENCE = 600


def settled(status):
    return status["healthy"] and all(tablet["state"] == "ok" for tablet in status["tablets"])


def serves_without(status, *gone):
    return all(t["started"] and set(gone).isdisjoint([t["owner"], *t["backups"]]) for t in status["tablets"])


def holds_records(status, name, count):
    return any(server["name"] == name and server["records"] >= int(count) for server in status["servers"])


CONDITIONS = {condition.__name__: condition for condition in (settled, serves_without, holds_records)}


def main(gimbal, at, condition, *arguments):
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        result = subprocess.run([gimbal, "status", "--json", "--at", at], capture_output=True)
        if result.returncode == 0 and CONDITIONS[condition](json.loads(result.stdout), *arguments):
            return
        time.sleep(0.02)
    sys.exit(f"waited {PATIENCE} s for {condition}{arguments}")


if __name__ == "__main__":
    main(*sys.argv[1:])
