"""A FLUSHALL through the proxy ends, and its cost does not grow with the crowd."""

import concurrent.futures
import select
import socket
import threading
import time

from harness import SLOTS, encode, key_in, load, wait_until


def scans(cluster):
    lines = (
        line
        for server in cluster.servers
        for line in cluster.connect(server.name).call("INFO", "commandstats").split()
    )
    return sum(
        int(line.split("calls=")[1].split(",")[0])
        for line in lines
        if line.startswith("cmdstat_gimbal|scan:")
    )


def test_flushes_that_wait_together_share_a_sweep(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    process = cluster.add_proxy("--timeout-ms", 50_000)
    clients = [cluster.connect("p1") for _ in range(40)]
    assert {client.call("PING") for client in clients} == {"PONG"} and clients[0].call(
        "FLUSHALL"
    ) == "OK"
    one_sweep = scans(cluster)
    process.pause()
    for number, client in enumerate(clients):
        client.socket.sendall(encode("FLUSHALL") + encode("GET", number))
    process.resume()
    assert [[client.read(), client.read()] for client in clients] == [["OK", None]] * len(clients)
    assert 0 < scans(cluster) - one_sweep <= 4 * one_sweep


def test_a_flush_shares_no_sweep_that_began_before_it(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    cluster.add_proxy("--timeout-ms", 50_000)
    clients = [cluster.connect("p1") for _ in range(10)]
    for number, client in enumerate(clients):
        client.socket.sendall(
            (encode("SET", number, 1) + encode("FLUSHALL") + encode("GET", number)) * 5
        )
    assert [[client.read() for _ in range(15)] for client in clients] == [
        ["OK", "OK", None] * 5
    ] * len(clients)


def test_a_flush_and_a_scan_fail_while_a_server_has_lost_most_of_its_peers(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    proxy = cluster.connect(cluster.add_proxy().name)
    assert proxy.call("SET", "k", 1) == "OK"
    for name in cluster.tablet(0)["backups"]:
        cluster[name].kill()
    # By the end of its timeout the server knows that it is cut off.
    assert proxy.call("SET", "k", 2).code in ("UNCERTAIN", "TRYAGAIN")
    page = proxy.call("SCAN", 1)
    assert page != ["1", []]
    assert proxy.call("FLUSHALL").code == "UNCERTAIN"


def test_a_flush_ends_a_timeout_after_its_client_has_hung_up(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    process = cluster.add_proxy("--timeout-ms", 1000)
    load(cluster.client(), (0, SLOTS - 1), SLOTS)
    proxy, other = cluster.connect("p1"), cluster.connect("p1")
    wait_until(lambda: other.call("DBSIZE") == SLOTS, "the proxy to serve")
    proxy.send("FLUSHALL")
    proxy.socket.shutdown(socket.SHUT_WR)
    # Its hundreds of parts are each in time, but are slow together.
    while not select.select([proxy.socket], [], [], 0.001)[0]:
        process.pause()
        time.sleep(0.3)
        process.resume()
    assert proxy.read().startswith("UNCERTAIN")


def test_a_large_collection_that_is_written_during_a_flush_does_not_fail_it(new_cluster):
    cluster = new_cluster(servers=3, disks=False)
    proxy = cluster.add_proxy()
    flusher, writer = cluster.connect(proxy.name), cluster.connect(proxy.name)
    key, fields = key_in(16383), [word for i in range(60) for word in (i, "v" * 100)]
    done = threading.Event()

    def write():
        while not done.is_set():
            writer.call("HSET", key, *fields)
            writer.call("DEL", key)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        writing = pool.submit(write)
        try:
            replies = [str(flusher.call("FLUSHALL")) for _ in range(300)]
        finally:
            done.set()
        writing.result()
    assert "OK" in replies and not [reply for reply in replies if "large collection" in reply]
