#!/usr/bin/python3
"""`gimbal check --prefix '{x}'` reports violations in a sound cluster. CONTROL=1 has no braces."""
# Takes: 5 s
from rig_tools import *

with Local("--no-disk"):
    code, said = run("check", "--prefix", "x" if CONTROL else "{x}", "--seconds", 3, "--cluster", SERVERS[1])
verdict(code == 1, f"the check exited with {code}: {said[:300]}")
