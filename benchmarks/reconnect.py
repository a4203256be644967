"""How soon a server's TLS clients are back after all have lost their connections at once.

They are pooled clients: each closes a connection whose answer is late, dials again for its next
request, and does not back off. A bystander stays connected to the same server, and is timed
until the last of them has had an answer. The first half second, in which the server also closes
all the old connections, is reported by itself.
"""

import argparse
import contextlib
import itertools
import math
import select
import socket
import ssl
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import Manager
from pathlib import Path
from threading import Barrier

from harness import SecureCluster, encode, key_in

from .rig.cores import Cores, confined_to, cpus_flag
from .rig.generator import Generator
from .rig.gimbal import gimbal_cluster

CLOSING_SECONDS = 0.5


def define(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--clients", type=int, default=4000, help="of the one server")
    parser.add_argument("--rate", type=int, default=7000, help="their requests a second")
    parser.add_argument("--timeout", type=float, default=0.1, help="of a request, in seconds")
    parser.add_argument("--bystander-rate", type=int, default=21_000, help="requests a second")
    parser.add_argument("--seconds", type=float, default=15, help="after which a case has failed")
    parser.set_defaults(servers=3, threads=1, background_cpus=1, generators=5)


class Crowd:
    """One process's share of the clients. They ask in turn."""

    def __init__(self, size: int, port: int, ca: Path, password: str, key: str) -> None:
        self._size, self._port = size, port
        self._login, self._request = encode("AUTH", password), encode("GET", key)
        self._context = ssl.create_default_context(cafile=ca)
        self._context.set_ecdh_curve("prime256v1")
        self._poller = select.epoll()
        self._streams: dict[int, ssl.SSLSocket] = {}
        self._client_of: dict[int, int] = {}
        # For each client that has asked, oldest first: since when, what it has yet to send, and
        # what it has yet to get.
        self._waiting: dict[int, tuple[float, bytes, bytes]] = {}
        self._answered: set[int] = set()
        self._tickets: dict[int, ssl.SSLSession | None] = {}

    def connect(self) -> None:
        for client in range(self._size):
            self._ask(client)
            while self._waiting:
                self._poll(1)

    def disconnect(self, keeps_tickets: bool) -> None:
        if keeps_tickets:
            self._tickets = {client: stream.session for client, stream in self._streams.items()}
        for client in list(self._streams):
            self._close(client)

    def run(self, rate: float, timeout: float, seconds: float, until_back: bool) -> float:
        """With `until_back`, returns once every client has been answered: how long that took."""
        self._answered.clear()
        began = time.monotonic()
        for asked in itertools.count():
            self._poll(0)
            while (now := time.monotonic()) < began + asked / rate:
                self._poll(began + asked / rate - now)
            if until_back and len(self._answered) == self._size:
                return now - began
            if now > began + seconds:
                break
            while self._waiting and next(iter(self._waiting.values()))[0] < now - timeout:
                self._close(next(iter(self._waiting)))
            if asked % self._size not in self._waiting:
                self._ask(asked % self._size)
        return math.inf

    def _ask(self, client: int) -> None:
        request, reply = self._request, b"$1\r\nv\r\n"
        if client not in self._streams:
            plain = socket.create_connection(("127.0.0.1", self._port))
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.setblocking(False)
            stream = self._streams[client] = self._context.wrap_socket(
                plain, server_hostname="127.0.0.1", do_handshake_on_connect=False,
                session=self._tickets.get(client))
            self._client_of[stream.fileno()] = client
            self._poller.register(stream, select.EPOLLIN)
            request, reply = self._login + request, b"+OK\r\n" + reply
        self._waiting[client] = time.monotonic(), request, reply
        self._advance(client)

    def _poll(self, seconds: float) -> None:
        for descriptor, _ in self._poller.poll(seconds):
            client = self._client_of[descriptor]
            self._advance(client) if client in self._waiting else self._close(client)

    def _advance(self, client: int) -> None:
        stream, (since, unsent, expected) = self._streams[client], self._waiting[client]
        try:
            if unsent:
                stream.do_handshake()
                stream.sendall(unsent)
                self._waiting[client] = since, b"", expected
            received = stream.recv(4096)
        except ssl.SSLWantReadError:
            return
        except OSError:
            received = b""
        if not received:
            self._close(client)
        elif received == expected:
            del self._waiting[client]
            self._answered.add(client)
        elif expected.startswith(received):
            self._waiting[client] = since, b"", expected[len(received):]
        else:
            raise ValueError(f"a wrong answer: {received!r}")

    def _close(self, client: int) -> None:
        self._waiting.pop(client, None)
        self._streams.pop(client).close()


def storm(args: argparse.Namespace, server: tuple[int, Path, str, str], resumes: bool,
          together: Barrier) -> float:
    processes = args.generators - 1
    try:
        crowd, rate = Crowd(args.clients // processes, *server), args.rate / processes
        crowd.connect()
        together.wait()
        crowd.run(rate, args.timeout, seconds=2, until_back=False)
        together.wait()
        crowd.disconnect(keeps_tickets=resumes)
        seconds = crowd.run(rate, args.timeout, args.seconds, until_back=True)
        together.wait()
        # Its connections stay open until the bystander has ended.
        together.wait()
        return seconds
    except BaseException:
        traceback.print_exc()
        together.abort()
        raise


def measure(args: argparse.Namespace, cores: Cores, bystander: Generator,
            server: tuple[int, Path, str, str], case: str) -> dict:
    with contextlib.ExitStack() as stack:
        together = stack.enter_context(Manager()).Barrier(args.generators)  # type: ignore
        pool = stack.enter_context(ProcessPoolExecutor(args.generators - 1))
        with confined_to(cores.generators[1:]):
            crowds = [pool.submit(storm, args, server, case == "resumed", together)
                      for _ in range(args.generators - 1)]
        with bystander.driven(case, "--rate", args.bystander_rate) as begin:
            for period in ("before", "during"):
                together.wait()
                begin(period)
            time.sleep(CLOSING_SECONDS)
            begin("after")
            time.sleep(args.timeout)
            together.wait()
        together.wait()
        seconds = max(crowd.result() for crowd in crowds)
    phases = bystander.summary(case)["phases"]
    before, closing, greeting = (float(phases[phase]["all"]["p99_us"])
                                 for phase in ("before", "during", "after"))
    return {"handshakes": case, "seconds until all are back": seconds,
            "bystander's p99, us: before / closing / later": (before, closing, greeting),
            "ratio: closing / later": (closing / before, greeting / before)}


def run(args: argparse.Namespace, folder: Path) -> list[dict]:
    cores = Cores(args)
    args.generators = max(args.generators, 2)
    cores.generator_flags = cpus_flag(cores.generators[:1])
    with gimbal_cluster(args, cores, folder, "4G", kind=SecureCluster) as cluster:
        tablet, password = cluster.tablet(0), cluster.secrets.values["password"]
        owner = cluster[tablet["owner"]]
        bystander = Generator(args, cores, folder, owner.address, *cluster.client_flags, "--range",
                              "{}-{},keys=50000".format(*tablet["slots"]), connections=16)
        bystander.load()
        cluster.connect(owner.name).pipeline([("AUTH", password), ("SET", key_in(0), "v")])
        server = owner.port, cluster.secrets["ca.pem"], password, key_in(0)
        return [measure(args, cores, bystander, server, case) for case in ("full", "resumed")]
