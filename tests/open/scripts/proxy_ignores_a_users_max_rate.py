#!/usr/bin/python3
"""A proxy cannot limit one of its users: it refuses a users file with max-rate, or runs all of that user's commands.
CONTROL=1 sends too few commands to reach the limit, with no limit."""
# Takes: 4 s
from rig_types import *

with Cluster("--no-disk", servers=3) as cluster, tempfile.NamedTemporaryFile(buffering=0) as users:
    users.write(b"ads read-write a-password-for-this-test" + (b"" if CONTROL else b" max-rate=10"))
    proxy = subprocess.Popen([GIMBAL, "proxy", "--servers", f"127.0.0.1:{PORT}", "--port", str(PORT + 300), "--users-file", users.name],
                             stderr=subprocess.PIPE, text=True)
    with contextlib.suppress(subprocess.TimeoutExpired):
        verdict(True, f"the proxy did not start: {proxy.communicate(timeout=2)[1].strip()}")
    said = subprocess.run(["redis-cli", "-p", str(PORT + 300), "--user", "ads", "--pass", "a-password-for-this-test"],
                          input="SET k v\n" * (5 if CONTROL else 1000), capture_output=True, text=True).stdout
    proxy.kill()
verdict(said.count("OK") > 500, f"{said.count('OK')} writes were run")
