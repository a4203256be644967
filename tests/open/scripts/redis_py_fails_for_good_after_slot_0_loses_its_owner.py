#!/usr/bin/python3
"""redis-py 4.3.4 cannot reload its map once the owner of slot 0 has died. CONTROL=1 kills nothing."""
# Takes: 6 s
import logging
import redis
from rig_users import *

logging.disable()
KEY = "3560"  # In slot 0.
with DefaultCluster() as cluster:
    client, errors = redis.RedisCluster("127.0.0.1", PORT), []
    client.set(KEY, 1)
    if not CONTROL:
        cluster.kill(owner := cluster.tablet(KEY)["owner"])
        while cluster.tablet(KEY)["owner"] == owner:
            time.sleep(0.1)
    for _ in range(3):
        try:
            client.get(KEY)
        except Exception as error:
            errors.append(str(error))
verdict(len(errors) == 3, f"after the failover {len(errors)} of 3 reads failed: {errors[-1:]}")
