#!/usr/bin/python3
"""In a move with no fault (TRIGGER=drain: a drain), a current redis-py's asyncio client closes connections that have
requests in flight, and sends those again. So INCR counts twice, with no error."""
# Takes: 8 s
# Safe: reinitialize_steps=0
# Needs: NEW_PYTHON
import asyncio, collections, logging
from rig_users import *

need_current_redis_py()
import redis.asyncio

logging.disable()
acknowledged, errors, running = collections.Counter(), [], True


async def count(client, task):
    while running:
        for key in (f"seen:{task}:{i}" for i in range(20)):
            try:
                await asyncio.wait_for(client.incr(key), 5)
                acknowledged[key] += 1
            except Exception as error:
                errors.append(error)


async def main():
    global running
    client = await redis.asyncio.RedisCluster("127.0.0.1", PORT, **{"reinitialize_steps": 0} if SAFE else {}).initialize()
    tasks = asyncio.gather(*(count(client, task) for task in range(40)))
    for target in ("s2", "s3", "s4", "s5"):
        await asyncio.sleep(0.5)
        if CONTROL:
            continue
        if os.environ.get("TRIGGER") != "drain":
            await asyncio.to_thread(gimbal, "move", "0-4095", "--to", target)
        elif target == "s2":
            await asyncio.to_thread(gimbal, "drain", target)
    await asyncio.sleep(0.5)
    running = False
    await tasks

with DefaultCluster() as cluster:
    asyncio.run(main())
    reader = redis.RedisCluster("127.0.0.1", PORT)
    sent, stored = sum(acknowledged.values()), sum(int(reader.get(key)) for key in acknowledged)
    verdict(stored > sent + len(errors), f"{sent} INCRs were acknowledged and {len(errors)} failed; the counters "
                                         f"add up to {stored}; declared down: {cluster.declared_down()}")
