"""await_records.py GIMBAL AT SERVER COUNT: ends when the server holds that many records."""

import json
import subprocess
import sys
import time

PATIENCE = 600


def main(gimbal, at, name, count):
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        status = json.loads(subprocess.check_output([gimbal, "status", "--json", "--at", at]))
        if any(server["name"] == name and server["records"] >= int(count) for server in status["servers"]):
            return
        time.sleep(0.05)
    sys.exit(f"{name} never got that far")


if __name__ == "__main__":
    main(*sys.argv[1:])
