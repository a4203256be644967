#!/usr/bin/python3
"""A current redis-py in cluster mode names itself, yet its WATCH is taken, and it is lost in a move
with no fault (or, with TRIGGER=crash, in a failover). EXEC then overwrites an acknowledged write."""
# Takes: 3 s
# Needs: NEW_PYTHON
from rig_users import *

need_current_redis_py()
import redis

KEY = "budget:42"
TRIGGER = "none" if CONTROL else os.environ.get("TRIGGER", "move")
with DefaultCluster() as cluster:
    client = redis.RedisCluster("127.0.0.1", PORT)
    client.set(KEY, 100)
    owner = cluster.tablet(KEY)["owner"]
    spent = 0
    try:
        with client.pipeline(transaction=True) as transaction:
            transaction.watch(KEY)
            if TRIGGER == "move":
                gimbal("move", slot_of(KEY), "--to", next(s for s in cluster.servers if s != owner))
            left = int(transaction.get(KEY))
            assert cluster.ask_owner("DECRBY", KEY, 70) == ":30"
            spent += 70
            if TRIGGER == "crash":
                cluster.kill(owner)
                time.sleep(1)
                client.get(KEY)  # As another thread of the program would.
            transaction.multi()
            transaction.set(KEY, left - 60)
            outcome = transaction.execute()
            spent += 60
    except redis.RedisError as error:
        outcome = repr(error)
    left = int(cluster.ask_owner("GET", KEY))
    verdict(left != 100 - spent,
            f"redis-py {redis.__version__}: EXEC gave {outcome}; {spent} of 100 was spent, and {left} is left")
