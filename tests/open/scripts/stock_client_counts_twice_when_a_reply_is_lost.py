#!/usr/bin/python3
"""The reply to one INCR of redis-py's is lost, and its connection breaks. The library sends it again, and it counts twice.
CONTROL=1 loses nothing."""
# Takes: 2 s
# Safe: ONCE
import logging
import redis
from rig_leads import *

logging.disable()
with Cluster("--no-disk", servers=3) as c:
    client = redis.RedisCluster("127.0.0.1", PORT)
    require(client.set("n", 0), "the first write failed")
    read = redis.Connection.read_response

    def lose_the_reply(connection, *words, **options):
        redis.Connection.read_response = read
        read(connection, *words, **options)
        connection._sock.shutdown(socket.SHUT_RDWR)
        return read(connection, *words, **options)

    redis.Connection.read_response = read if CONTROL else lose_the_reply
    count = client.execute_command("ONCE", 7, 1, 0, "INCR", "n") if os.environ.get("SAFE") == "1" else client.incr("n")
verdict(count != 1, f"one INCR of 0 gave {count}")
