#!/usr/bin/python3
"""redis-py 7.4's asyncio client, even with reinitialize_steps=0. A server leaves in good order (SIGTERM). The next
pipeline that has a key of that server runs its commands at ANOTHER, sound server twice, if their replies were 0 or nil, and raises no
error. CONTROL=1 leaves the SIGTERM out."""
# Takes: 10 s
# Safe: raise_on_error=False
# Needs: NEW_PYTHON
import asyncio, logging, signal
from rig_users import *

need_current_redis_py()
import redis.asyncio

logging.disable()


async def main(cluster):
    def key(prefix, owner):
        return next(k for k in (f"{prefix}:{i}" for i in range(999)) if cluster.tablet(k)["owner"] == owner)
    stock, token, other = key("stock", "s1"), key("token", "s1"), key("other", "s3")
    client = await redis.asyncio.RedisCluster("127.0.0.1", PORT, reinitialize_steps=0).initialize()
    await client.set(stock, 1)
    await client.set(other, "x")
    if not CONTROL:
        os.kill(cluster.pid("s3"), signal.SIGTERM)
        while cluster.pid("s3"):
            await asyncio.sleep(0.1)
    assert cluster.tablet(stock)["owner"] == cluster.tablet(token)["owner"] == "s1"
    replies = await client.pipeline().decr(stock).get(token).set(token, "new").get(other).execute(raise_on_error=not SAFE)
    return replies, await client.get(stock)

with DefaultCluster() as cluster:
    replies, stock = asyncio.run(main(cluster))
    verdict(replies[:3] != [0, None, True] or stock != b"0",
            f"DECR of 1, GET of an absent key, its SET, and a GET elsewhere gave {replies}; the stock is {stock}")
