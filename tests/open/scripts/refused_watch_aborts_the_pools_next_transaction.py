#!/usr/bin/python3
"""Through the proxy, one caller's WATCH gets CROSSSLOT, and redis-py puts the connection back in its pool. The next caller's plain
pipeline, on another key and with no watch, gets EXECABORT. The control's WATCH has keys of one slot."""
# Takes: 1 s
import redis
from rig_proxy import *

with Cluster("--no-disk", servers=3), Proxy():
    client = redis.Redis(port=PROXY_PORT)
    with contextlib.suppress(redis.ResponseError), client.pipeline() as first:
        first.watch("a", "{a}b" if CONTROL else "b")
    try:
        seen = client.pipeline().set("unrelated", 1).execute()
    except redis.RedisError as error:
        seen = repr(error)
verdict(seen != [True], f"an unrelated pipeline got {seen}")
