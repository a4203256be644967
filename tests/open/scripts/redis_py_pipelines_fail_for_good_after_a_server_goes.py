#!/usr/bin/python3
"""redis-py 4.3.4, with both documented workarounds. After a server has left by SIGTERM (TRIGGER=kill: crashed), every pipeline with
one of its keys fails for good. CONTROL=1 leaves that out, and SAFE=1 reloads the map after an error."""
# Takes: 15 s
import logging, signal, redis.cluster
from rig_users import *

logging.disable()


class Client(redis.cluster.RedisCluster):
    def __deepcopy__(self, memo):
        return self


with DefaultCluster() as cluster:
    key = next(k for k in (f"k{i}" for i in range(999)) if cluster.tablet(k)["owner"] == "s3")
    client = Client("127.0.0.1", PORT, reinitialize_steps=1)
    assert client.pipeline().set(key, 1).get(key).execute() == [True, b"1"]
    if not CONTROL:
        os.kill(cluster.pid("s3"), signal.SIGKILL if os.environ.get("TRIGGER") == "kill" else signal.SIGTERM)
        while cluster.pid("s3"):
            time.sleep(0.1)
    errors = []
    for _ in range(20):
        time.sleep(0.25)
        try:
            client.pipeline().get(key).execute()
        except redis.RedisError as error:
            errors.append(error)
            if SAFE:
                client.nodes_manager.initialize()
    verdict(len(errors) > 10, f"{len(errors)} of 20 pipelines failed over 5 s: {errors[-1:]}")
