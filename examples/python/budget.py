#!/usr/bin/python3
"""Spends from a campaign's budget with a conditional write, using stock redis-py.

usage: budget.py [host [port]]
"""

import itertools
import random
import sys
import time

from redis.cluster import RedisCluster
from redis.exceptions import ResponseError

host = sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1"
port = int(sys.argv[2]) if len(sys.argv) > 2 else 7000
gimbal = RedisCluster(host=host, port=port)

# redis-py resends a command when a connection breaks. ONCE makes that harmless, and the
# time in the name keeps it so however late the repeat arrives.
client_id = random.getrandbits(64)
sequence = itertools.count(1)


def spend(campaign, cents):
    """Takes `cents` from the budget if that much is left, and says whether it was."""
    while True:
        left, version = gimbal.execute_command("GETV", campaign)
        if int(left) < cents:
            return False
        name = f"{next(sequence)}@{int(time.time() * 1000)}"
        try:
            gimbal.execute_command(
                "SETV", campaign, int(left) - cents,
                "IFVERSION", version, "ONCE", client_id, name,
            )
            return True
        except ResponseError as error:
            if not str(error).startswith("CONFLICT"):
                raise
            # Someone else spent first; read again.


gimbal.set("budget:42", 100)
for _ in range(3):
    print("spent 40" if spend("budget:42", 40) else "refused")
print("left:", int(gimbal.get("budget:42")))
