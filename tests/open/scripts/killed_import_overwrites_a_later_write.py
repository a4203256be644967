#!/usr/bin/python3
"""An import is killed while its packets are being lost. The kernel sends them again, and its write replaces one that was
acknowledged after its death. CONTROL=1 loses no packets."""
# Takes: 8 s
from rig_tools import *

with Local("--no-disk", servers=3) as cluster:
    with open(path := f"{cluster.dir}/commands", "w") as file:
        file.write("SET k imported\n" * 1000)
    client = Client()
    tool = subprocess.Popen([GIMBAL, "import", "--file", path, "--max-rate", "200", *SERVERS], stderr=subprocess.DEVNULL)
    wait_for("the import", lambda: client.do("GET", "k"))
    rows = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
    ports = ", ".join(row.split()[3].rsplit(":")[-1] for row in rows if f"pid={tool.pid}," in row)
    subprocess.check_call(["nft", "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; "
                           f"add rule ip cut in tcp sport {{ {ports} }} {'accept' if CONTROL else 'drop'}"])
    time.sleep(0.5)
    tool.kill()
    tool.wait()
    assert client.do("SET", "k", "later") == "+OK"
    subprocess.check_call(["nft", "delete table ip cut"])
    time.sleep(3)
    value = client.do("GET", "k")
verdict(value != b"later", f"the key is {value}")
