"""A client that hides nothing: errors are values, and only MOVED is followed."""

import binascii
import functools
import itertools
import socket
from collections import defaultdict

from .process import PATIENCE

SLOTS = 16384


class Error(str):
    """An error reply, without its leading '-'."""

    @property
    def code(self):
        return self.split(" ", 1)[0]


def slot_of(key):
    _, brace, rest = key.partition("{")
    tag, closed, _ = rest.partition("}")
    return binascii.crc_hqx((tag if brace and closed and tag else key).encode(), 0) % SLOTS


@functools.cache
def _tags():
    tags = {}
    for tag in map(str, itertools.count()):
        tags.setdefault(slot_of(tag), tag)
        if len(tags) == SLOTS:
            return tags


def key_in(slot, name=""):
    """A key of that slot."""
    return f"{{{_tags()[slot]}}}{name}"


def encode(*words):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%b\r\n" % (len(w), w) for w in words)


class Connection:
    """To one shard. Strings come back as str."""

    def __init__(self, port, connected=None):
        self.socket = connected or socket.create_connection(("127.0.0.1", port), PATIENCE)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._input = self.socket.makefile("rb")

    def send(self, *words):
        self.socket.sendall(encode(*words))

    def call(self, *words):
        self.send(*words)
        return self.read()

    def pipeline(self, commands):
        self.socket.sendall(b"".join(encode(*words) for words in commands))
        return [self.read() for _ in commands]

    def scan(self, *options):
        cursor, keys = self.call("SCAN", 0, *options)
        while cursor != "0":
            cursor, more = self.call("SCAN", cursor, *options)
            keys += more
        return keys

    def read(self):
        line = self._input.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the server closed the connection")
        kind, text = chr(line[0]), line[1:-2].decode("latin-1")
        if kind in "+-:,":
            return {"+": str, "-": Error, ":": int, ",": float}[kind](text)
        if kind == "(":
            return kind + text
        if kind == "=":
            return kind + self._input.read(int(text) + 2)[:-2].decode("latin-1")
        if kind == "_" or int(text) < 0:
            return None
        if kind == "%":
            return dict((self.read(), self.read()) for _ in range(int(text)))
        if kind == "$":
            return self._input.read(int(text) + 2)[:-2].decode("latin-1")
        return [self.read() for _ in range(int(text))]

    def close(self):
        self._input.close()
        self.socket.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()


class Client:
    """Sends each command to the owner of its first argument. For one thread."""

    # Small enough that a batch's replies never wait behind its requests.
    BATCH = 500

    def __init__(self, port, host="127.0.0.1", dial=functools.partial(socket.create_connection, timeout=PATIENCE)):
        self._connections, self._dial = {}, dial
        self._owners = [(host, port)] * SLOTS
        self._learn_from((host, port))

    def call(self, *words):
        return self.pipeline([words])[0]

    def pipeline(self, commands):
        """Replies are in order. A redirect may reorder commands, so each should have its own key."""
        replies = [None] * len(commands)
        waiting = range(len(commands))
        for _ in range(1000):
            self._send(commands, waiting, replies)
            waiting = [i for i in waiting if isinstance(replies[i], Error) and replies[i].code == "MOVED"]
            if not waiting:
                break
            for i in waiting:
                _, slot, address = replies[i].split()
                host, _, port = address.rpartition(":")
                self._owners[int(slot)] = host, int(port)
        return replies

    def close(self):
        for connection in self._connections.values():
            connection.close()

    def _send(self, commands, indexes, replies):
        by_owner = defaultdict(list)
        for i in indexes:
            by_owner[self._owners[slot_of(commands[i][1])]].append(i)
        for owner, mine in by_owner.items():
            for start in range(0, len(mine), self.BATCH):
                batch = mine[start:start + self.BATCH]
                for i, reply in zip(batch, self._to(owner).pipeline([commands[i] for i in batch])):
                    replies[i] = reply

    def _to(self, address):
        if address not in self._connections:
            self._connections[address] = Connection(address[1], self._dial(address))
        return self._connections[address]

    def _learn_from(self, address):
        for first, last, owner, *_ in self._to(address).call("CLUSTER", "SLOTS"):
            self._owners[first:last + 1] = [tuple(owner[:2])] * (last - first + 1)
