#!/usr/bin/python3
"""A slot moves after a scan. Every later scan lists its keys twice, until scans have rested for an hour. CONTROL=1 moves nothing."""
# Takes: 4 s
import redis
from rig_users import *

with DefaultCluster() as cluster:
    cluster.load(["k"])
    scan = lambda: len(list(redis.RedisCluster("127.0.0.1", PORT).scan_iter()))
    assert scan() == 1
    move_about(cluster, "k", 1)
    listed = [scan() for _ in range(3)]
verdict(min(listed) > 1, f"scans that began after the move listed the one key {listed} times")
