#!/usr/bin/python3
"""docs/scripts.md says to put ONCE in front of a script, so that a client's resending is safe. With redis-py in cluster mode that fails for most keys:
COMMAND calls the sixth word ONCE's key, which here is the script's text. CONTROL=1 puts ONCE in front of INCR."""
import logging
from rig_clients import *
from redis.cluster import RedisCluster
from redis.exceptions import ClusterError

logging.disable()
with Cluster("--no-disk") as c:
    client, failed = RedisCluster(host="127.0.0.1", port=PORT), []
    for i in range(20):
        words = ("INCR", f"k{i}") if CONTROL else ("EVAL", "return redis.call('incr', KEYS[1])", 1, f"k{i}")
        try:
            assert client.execute_command("ONCE", 7, f"{i + 1}@{int(time.time() * 1000)}", 0, *words) == 1
        except ClusterError as error:
            failed.append(str(error))
verdict(failed, f"{len(failed)} of 20 requests failed in a healthy cluster: {failed[:1]}")
