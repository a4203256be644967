#!/usr/bin/python3
"""After the package is upgraded and before the cluster is, `gimbal status`, `move` and `rebalance` die of an assertion,
instead of working or naming the versions. In the control the cluster is 0.2.0's."""
# Takes: 2 s
# Needs: OLD_GIMBAL
from rig_tools import *

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with Local(program=GIMBAL if CONTROL else OLD_GIMBAL):
    codes = {command: run(*command.split(), *AT)[0] for command in ("status", "move 0-8000 --to s3", "rebalance")}
verdict(not set(codes.values()) <= {0, 1}, f"the exit codes, where -6 is SIGABRT: {codes}")
