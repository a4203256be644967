#!/usr/bin/python3
"""A file of 100 commands has lost its last 50, and `gimbal import` exits with 0. CONTROL=1 cuts it inside a command."""
# Takes: 2 s
from rig_tools import *

with Local("--no-disk") as cluster:
    with open(f"{cluster.dir}/cut.resp", "wb") as file:
        commands = [resp("SET", f"key{i:02}", "v") for i in range(100)]
        file.write(b"".join(commands)[:50 * len(commands[0]) + 9 * CONTROL])
    code, said = run("import", "--file", file.name, *SERVERS)
verdict(code == 0, f"the import exited with {code}: {said}")
