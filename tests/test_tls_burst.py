"""A crowd that shakes hands all at once is served, and meanwhile holds nobody else up for 2 s."""

import contextlib
import resource
import selectors
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import SecureCluster, encode, key_in
from harness.process import PATIENCE

CROWD = 1700
STRANGER_SECONDS = 5


class Newcomer:
    """Has its first message ready, so that the whole crowd's can leave at once."""

    def __init__(self, context):
        self.received, self.to_send = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.received, self.to_send, server_hostname="127.0.0.1")
        with contextlib.suppress(ssl.SSLWantReadError):
            self.tls.do_handshake()

    def dial(self, port):
        self.dialed_at = time.monotonic()
        self.socket = socket.create_connection(("127.0.0.1", port), PATIENCE)

    def greet(self):
        self.socket.sendall(self.to_send.read())

    def log_in(self, password):
        """If this test is too slow for so many, the server rightly closes a stranger that has had its time."""
        try:
            self._complete(self.tls.do_handshake)
            self.tls.write(encode("AUTH", password))
            assert self._complete(self.tls.read) == b"+OK\r\n"
            return True
        except (ConnectionError, ssl.SSLZeroReturnError):
            assert time.monotonic() - self.dialed_at >= STRANGER_SECONDS
            return False

    def _complete(self, step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                self.greet()
                more = self.socket.recv(65536)
                if not more:
                    raise ConnectionError from None
                self.received.write(more)


def as_they_are_answered(crowd):
    with selectors.DefaultSelector() as waiting:
        for one in crowd:
            waiting.register(one.socket, selectors.EVENT_READ, one)
        while waiting.get_map():
            ready = waiting.select(PATIENCE)
            assert ready
            for key, _ in ready:
                waiting.unregister(key.fileobj)
                yield key.data


@pytest.mark.cpus(6)
def test_a_burst_of_handshakes_is_served_and_delays_nobody_for_2_s(new_cluster):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    cluster = new_cluster(servers=3, kind=SecureCluster)
    owner, password = cluster.tablet(0)["owner"], cluster.secrets.values["password"]
    epoch = cluster.tablet(0)["epoch"]
    innocent, over, waits = cluster.connect(owner), threading.Event(), []
    assert innocent.call("AUTH", password) == "OK"

    def go_on_writing():
        while not over.wait(0.001):
            began = time.monotonic()
            assert innocent.call("SET", key_in(0), "v") == "OK"
            waits.append(time.monotonic() - began)

    context = cluster.secrets.tls()
    crowd = [Newcomer(context) for _ in range(CROWD)]
    for one in crowd:
        one.dial(cluster[owner].port)
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(go_on_writing)
        try:
            for one in crowd:
                one.greet()
            served = sum(one.log_in(password) for one in as_they_are_answered(crowd))
        finally:
            over.set()
            for one in crowd:
                one.socket.close()
    writing.result()
    print(f"{served} were served in time, and the slowest of {len(waits)} writes took {max(waits):.3f} s")
    # How many get in within a stranger's time depends on the speed of this test. None did when all queued alike.
    assert served > 1 and max(waits) < 2
    assert cluster.connect(owner).call("AUTH", password) == "OK"
    assert cluster.tablet(0)["owner"] == owner and cluster.tablet(0)["epoch"] == epoch
