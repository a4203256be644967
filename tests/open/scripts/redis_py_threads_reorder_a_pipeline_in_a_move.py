#!/usr/bin/python3
"""redis-py looks up the node for each command of a pipeline. If another thread learns of a move meanwhile, the later commands go to
the new owner, and the earlier ones follow after their MOVED. CONTROL=1 moves nothing."""
# Takes: 12 s
# Safe: a client for each thread
# Needs: NEW_PYTHON
import logging, threading
from concurrent.futures import ThreadPoolExecutor
from rig_users import *

need_current_redis_py()
import redis

logging.disable()
done = threading.Event()


def count(key, length):
    """Returns the number of pipelines that ran out of order."""
    client, reordered = redis.RedisCluster("127.0.0.1", PORT) if SAFE else shared, 0
    while not done.is_set():
        pipeline = client.pipeline()
        for _ in range(length):
            pipeline.incr(key)
        counts = pipeline.execute()
        reordered += counts != sorted(counts)
    return reordered


with DefaultCluster() as cluster, ThreadPoolExecutor() as pool:
    shared = redis.RedisCluster("127.0.0.1", PORT)
    threads = [pool.submit(count, f"{{t}}{length}", length) for length in (1, 2000)]
    try:
        move_about(cluster, "t", 25)
    finally:
        done.set()
    reordered = sum(thread.result() for thread in threads)
verdict(reordered > 0, f"{reordered} pipelines of INCRs of one key ran out of order, with no error")
