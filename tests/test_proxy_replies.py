"""The proxy's reply to a command on keys is the server's, byte for byte."""

from harness import encode, slot_of
from known.steps import PATIENT

CARRIED = (2, "HGETALL", "{t}hash", 3, "ZSCORE", "{t}zset", "m", 3, "LPOP", "{t}absent", 2)
REQUESTS = [
    ("GET", "{t}absent"),
    ("LPOP", "{t}absent", 2),
    ("LMPOP", 1, "{t}absent", "LEFT"),
    ("ZMPOP", 1, "{t}absent", "MIN"),
    ("ZRANK", "{t}absent", "m", "WITHSCORE"),
    ("TRANSACT", "t", 0, *CARRIED),
    ("TRANSACT", "t", 1, "{t}hash", 1, *CARRIED),
    ("ONCE", 1, 1, 0, "GETDEL", "{t}absent"),
    ("ONCE", 1, 2, 0, "TRANSACT", "t", 0, *CARRIED),
]


def exchange(connection, protocol, requests):
    ends = [("HELLO", protocol), ("PING",), *requests, ("QUIT",)]
    connection.socket.sendall(b"".join(encode(*words) for words in ends))
    return b"".join(iter(lambda: connection.socket.recv(4096), b"")).split(b"+PONG\r\n")[1]


def test_replies_keep_their_types(new_cluster):
    cluster = new_cluster(servers=3, disks=False, **PATIENT)
    cluster.add_proxy("--timeout-ms", 50_000)
    filling = [("HSET", "{t}hash", "f", "v"), ("ZADD", "{t}zset", 1.5, "m")]
    assert cluster.connect("p1").pipeline(filling) == [1, 1]
    owner = cluster.tablet(slot_of("t"))["owner"]
    for protocol in (2, 3):
        for request in REQUESTS:
            for requests in ([request], [("MULTI",), request, ("EXEC",)]):
                direct, proxied = (
                    exchange(cluster.connect(name), protocol, requests) for name in (owner, "p1")
                )
                assert proxied == direct, (protocol, requests)
