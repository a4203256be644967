#!/usr/bin/python3
"""A file of SET ... GET over 10 MB of keys fills a 128M cluster with ONCE outcomes, and other clients get OOM.

CONTROL=1 imports each key once.
"""
from rig import *

KEYS, WRITES = 5_000, 5_000 if os.environ.get("CONTROL") else 150_000
with Cluster("--memory", "128M", "--no-disk", servers=3) as c:
    with open(f"{c.dir}/commands", "w") as file:
        file.writelines(f"SET k{i % KEYS} {i:02000} GET\n" for i in range(WRITES))
    tool = subprocess.Popen([GIMBAL, "import", "--file", file.name, "--servers", f"127.0.0.1:{PORT}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    began, refused, sent = time.time(), 0, 0
    try:
        while tool.poll() is None and time.time() - began < 40 and refused < 100:
            sent += 1
            refused += str(c.ask_owner("SET", f"other{sent % 500}", "x" * 100)).startswith("-OOM")
            time.sleep(0.02)
        code = tool.poll()
    finally:
        tool.kill()
    stored = sum(int(c.connect(name).call("DBSIZE")[1:]) for name in c.servers)
    verdict(refused > 0, f"{refused} of another client's {sent} writes got OOM with {stored} small keys stored; the import's exit code after {time.time() - began:.0f} s: {code}")
