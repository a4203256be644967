"""delay_proxy.py HOST:PORT:MS...: listens there, and forwards to the same ports of 127.0.0.1.

Bytes towards the listener are held for MS. It stands in for netem, which many kernels lack and
which needs root. It never sleeps, since timers are too coarse for a millisecond.
"""

import collections
import contextlib
import select
import socket
import sys
import time

CHUNK_BYTES = 256 * 1024


class Direction:
    """Bytes on their way from one socket to another."""

    def __init__(self, source, sink, delay):
        self.source, self.sink, self.delay = source, sink, delay
        self.held = collections.deque()
        source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def take_in(self):
        """False once the source has closed."""
        try:
            chunk = self.source.recv(CHUNK_BYTES)
        except ConnectionError:
            return False
        self.held.append((time.monotonic() + self.delay, chunk))
        return bool(chunk)

    def pass_on(self):
        while self.held and self.held[0][0] <= time.monotonic():
            due, chunk = self.held.popleft()
            try:
                sent = self.sink.send(chunk, socket.MSG_DONTWAIT)
            except BlockingIOError:
                sent = 0
            except OSError:
                return self.held.clear()
            if sent < len(chunk):
                return self.held.appendleft((due, chunk[sent:]))


class Proxy:
    def __init__(self, routes):
        self.poller = select.epoll()
        self.listeners, self.directions, self.busy = {}, {}, set()
        for host, port, milliseconds in (route.split(":") for route in routes):
            listener = socket.create_server((host, int(port)))
            self.listeners[listener.fileno()] = listener, float(milliseconds) / 1000
            self.poller.register(listener, select.EPOLLIN)

    def accept(self, listener, delay):
        outer, _ = listener.accept()
        with contextlib.suppress(ConnectionError):
            inner = socket.create_connection(("127.0.0.1", listener.getsockname()[1]))
            for direction in (Direction(outer, inner, delay), Direction(inner, outer, 0)):
                self.directions[direction.source.fileno()] = direction
                self.poller.register(direction.source, select.EPOLLIN)

    def turn(self):
        for descriptor, _ in self.poller.poll(0):
            if descriptor in self.listeners:
                self.accept(*self.listeners[descriptor])
            elif self.directions[descriptor].take_in():
                self.busy.add(self.directions[descriptor])
            else:
                self.poller.unregister(descriptor)
                with contextlib.suppress(OSError):
                    self.directions.pop(descriptor).sink.shutdown(socket.SHUT_RDWR)
        for direction in self.busy:
            direction.pass_on()
        self.busy = {direction for direction in self.busy if direction.held}


if __name__ == "__main__":
    proxy = Proxy(sys.argv[1:])
    while True:
        proxy.turn()
