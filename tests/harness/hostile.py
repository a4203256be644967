"""Hostile clients that are generated from the command table, and an innocent one that is timed beside them.

docs/commands.md is made from that table and gives each command's syntax, so a new command is attacked without a change here.
"""

import contextlib
import functools
import itertools
import multiprocessing
import re
import selectors
import socket
import time
from pathlib import Path

from .process import PATIENCE
from .resp import Connection, encode, key_in

MIB = 2**20
KEY_BYTES_MAX, VALUE_BYTES_MAX, REQUEST_BYTES_MAX, ARGUMENTS_MAX = 64 * 1024, MIB, 8 * MIB, 65_536
SLOT = 0
FIELDS = 32_000

# What the keys of a request hold. Each is stored again after any request that may have changed it.
STRING, HASH, FLOAT = key_in(SLOT, "string"), key_in(SLOT, "hash"), key_in(SLOT, "float")
SET, SORTED_SET, LIST, SKETCH = (key_in(SLOT, name) for name in ("set", "sorted", "list", "sketch"))
LONGEST = key_in(SLOT).ljust(KEY_BYTES_MAX, "a")
TARGETS = {
    STRING: encode("SET", STRING, "a" * VALUE_BYTES_MAX),
    HASH: encode("DEL", HASH) + encode("HSET", HASH, *(word for n in range(FIELDS) for word in (f"{n:a>24}", 1))),
    SET: encode("DEL", SET) + encode("SADD", SET, *(f"{n:a>24}" for n in range(FIELDS))),
    SORTED_SET: encode("DEL", SORTED_SET) + encode("ZADD", SORTED_SET, *(word for n in range(FIELDS)
                                                                         for word in (n / FIELDS, f"{n:a>24}"))),
    LIST: encode("DEL", LIST) + encode("RPUSH", LIST, *["1"] * FIELDS),
    SKETCH: encode("DEL", SKETCH) + encode("PFADD", SKETCH, *range(FIELDS)),
    FLOAT: encode("SET", FLOAT, "1e4900"),
    LONGEST: encode("SET", LONGEST, "a" * VALUE_BYTES_MAX),
}
MULTIPLEX = encode("GIMBAL", "MULTIPLEX")

# For the arguments that are not keys: a number that is a valid count, cursor and offset; the longest value; a pattern
# that backtracks; and a name that a server describes at length.
FILLERS = ["1", "a" * VALUE_BYTES_MAX, "*" + "a" * 10 + "[" + "z" * 1000 + "]", "cluster"]
# Arguments by their name in the syntax: those that are keys, and those that reach every element of a collection.
KEY_WORDS = ("key", "new", "other", "result")
WIDEST = {"start": "0", "stop": "-1", "min": "-inf", "max": "+inf", "count": "-1000000"}

# For the argument that is a script: one that never ends, also when it is stopped; one whose single instructions are slow; a
# pattern that backtracks; one that hoards memory; and one that rewrites its key.
SCRIPTS = ["while true do pcall(function() while true do end end) end",
           "local s = ('\\0'):rep(1e6) while s <= s do end",
           "('a'):rep(99):find(('a*'):rep(99) .. 'b')",
           "local s, t = ('a'):rep(1e5), {} while true do t[#t + 1] = #t .. s end",
           "while true do redis.pcall('append', KEYS[1], '') redis.pcall('hgetall', KEYS[1]) end"]


def command_table():
    """Yields each command's name, as one or two words, and its syntax."""
    page = (Path(__file__).parents[2] / "docs/commands.md").read_text().partition("\n## Strings\n")[2]
    for usage in re.findall(r"^\| `([A-Z][^`]*)` \|", page, re.MULTILINE):
        name, syntax = re.fullmatch(r"([A-Z_]+(?: [A-Z_]+(?= |$))?) ?(.*)", usage.replace("\\|", "|")).groups()
        yield name.split(), syntax


def _spellings(syntax):
    """The required words alone, and with each option in turn. Of alternatives, the first is taken."""
    syntax, fields, names = syntax.partition("FIELDS")
    required, _, rest = syntax.partition("[")
    options = [option.strip("] ") for option in rest.split("[")] if rest else []
    for option in ["", *options]:
        yield [word.split("|")[0] for word in required.split() + option.split("|")[0].split() + (fields + names).split()]


@functools.cache
def _repeated(unit, distinct):
    """As many copies of those words as a request may have: their count, and their RESP."""
    body, count = bytearray(), 0
    for number in itertools.count():
        words = [f"{word[:KEY_BYTES_MAX - 8]}{number}" if distinct else word for word in unit]
        more = encode(*words).partition(b"\r\n")[2]
        if count + len(unit) > ARGUMENTS_MAX - 8 or len(body) + len(more) > REQUEST_BYTES_MAX - 2 * KEY_BYTES_MAX:
            return count, bytes(body)
        body += more
        count += len(unit)


def _may_suit(name, syntax, key):
    """A command on one kind of collection only refuses the other keys, and it takes long to store those again."""
    if name[0][0] == "Z":
        return key == SORTED_SET
    if name[0].startswith("PF"):
        return key == SKETCH
    if re.match("L[^A]|RP", name[0]):
        return key == LIST
    if "member" in syntax or re.match("S(UNION|INTER|DIFF|POP|CARD|MEMBERS|RAND|SCAN)", name[0]):
        return key == SET
    if "FIELDS" in syntax:
        return key == HASH
    return key not in (SET, SORTED_SET, LIST, SKETCH)


def requests_of(name, syntax):
    """Yields the command with the largest legal arguments, in many shapes, each with the key that it names."""
    seen = set()
    if syntax.startswith("script numkeys"):
        yield from ((key, encode(*name, script, 1, key)) for script in SCRIPTS for key in (STRING, HASH))
    keys = [key for key in TARGETS if _may_suit(name, syntax, key)]
    for spelling, key, filler in itertools.product(_spellings(syntax), keys, [*FILLERS, None]):
        words = tuple(word if word.isupper() or word.isdigit() else key if word.rstrip(".") in KEY_WORDS
                      else filler or WIDEST.get(word, "1") for word in spelling)
        if words in seen:
            continue
        seen.add(words)
        yield key, encode(*name, *words)
        if spelling and spelling[-1].endswith("...") and spelling[-1] != "weight...":
            # A value is repeated together with the key or field before it, and a member with its score.
            cut = len(words) - (2 if spelling[-1] == "value..." or spelling[-2:-1] == ["score"] else 1)
            for distinct in (False, True):
                count, body = _repeated(words[cut:], distinct)
                head = encode(*name, *words[:cut]).partition(b"\r\n")[2]
                if "FIELDS" in spelling or (spelling[-2:] == ["numkeys", "key..."] and "script" not in spelling):
                    head = encode(*name, *words[:cut - 1], count // (len(words) - cut)).partition(b"\r\n")[2]
                yield key, b"*%d\r\n%b%b" % (len(name) + cut + count, head, body)


def exchange(port, payloads, read_after=0):
    """Sends each payload on a connection of its own, all at once, and reads until the server has closed them all.

    Nothing is read for the first `read_after` seconds. The server may close a connection early. Returns the seconds taken.
    """
    began = time.monotonic()
    with selectors.DefaultSelector() as selector:
        for payload in payloads:
            connection = socket.create_connection(("127.0.0.1", port), PATIENCE)
            connection.setblocking(False)
            selector.register(connection, selectors.EVENT_READ | selectors.EVENT_WRITE, memoryview(payload))
        while selector.get_map():
            assert time.monotonic() < began + PATIENCE, "the server neither answered nor closed the connection"
            reading = time.monotonic() >= began + read_after
            for key, events in selector.select(1):
                _advance(selector, key, events if reading else events & selectors.EVENT_WRITE)
            if not reading:
                time.sleep(0.001)
    return time.monotonic() - began


def _advance(selector, key, events):
    connection = key.fileobj
    try:
        if events & selectors.EVENT_WRITE:
            rest = key.data[connection.send(key.data[:MIB]):]
            selector.modify(connection, key.events if rest else selectors.EVENT_READ, rest)
            if not rest:
                connection.shutdown(socket.SHUT_WR)
        if not events & selectors.EVENT_READ or connection.recv(MIB):
            return
    except BlockingIOError:
        return
    except OSError:
        pass
    selector.unregister(connection).fileobj.close()


def _copies(request, count):
    """Fewer if they would not fit in a transaction."""
    return request * max(1, min(count, (REQUEST_BYTES_MAX - 1024) // len(request)))


def _carried(number, request):
    """Many copies of a short request in one TRANSACT, under a ONCE that has this number, sent twice."""
    header, _, body = request.partition(b"\r\n")
    words = int(header[1:])
    copies = min(2000, (ARGUMENTS_MAX - 8) // (words + 1))
    head = encode("ONCE", 1, number, 0, "TRANSACT", STRING, 0).partition(b"\r\n")[2]
    each = encode(words).partition(b"\r\n")[2] + body
    return 2 * (b"*%d\r\n%b%b" % (7 + copies * (words + 1), head, each * copies))


def attack(port, connections=200):
    """Yields (manner, command) before each attack. `port` is that of the owner of SLOT."""
    def store(*keys):
        exchange(port, [b"".join(TARGETS[key] for key in keys)])

    with Connection(port) as connection:
        writers = {entry[0].upper() for entry in connection.call("COMMAND") if "write" in entry[2]}
    store(*TARGETS)

    # The other manners use the shapes that took longest: of all, and of those short enough to repeat often.
    large, short, reads = [], [], []
    for name, syntax in command_table():
        title, timed = " ".join(name), []
        for key, request in requests_of(name, syntax):
            yield "alone", title
            timed.append((exchange(port, [request]), request))
            if title in writers:
                store(key)
        # Commands without keys, such as FLUSHALL, may have changed any of them.
        if "key" not in syntax:
            store(*TARGETS)
        large.append(max(timed))
        _, request = max(one for one in timed if len(one[1]) < 2048)

        yield "in MULTI", title
        exchange(port, [encode("MULTI") + _copies(request, 2000) + encode("EXEC")])
        if syntax.startswith("key"):
            yield "in ONCE and TRANSACT", title
            exchange(port, [_carried(len(large), request)])
        yield "pipelined", title
        short.append((exchange(port, [_copies(request, 20)]), request))
        if title in writers:
            store(*TARGETS)
        elif "key" in syntax:
            reads.append(short[-1])

    # Reads also get a crowd of their own, since a write in a crowd may delete what makes the others costly.
    slowest, slowest_short, slowest_reads = ([request for _, request in sorted(timed)[-12:]]
                                             for timed in (large, short, reads))

    def crowd(requests):
        return itertools.islice(itertools.cycle(requests), connections)

    for manner, payloads, read_after in [
        ("many connections", crowd(_copies(request, 5) for request in slowest_short), 0),
        ("many connections, reads", crowd(_copies(request, 20) for request in slowest_reads), 0),
        ("many connections, in MULTI", crowd(encode("MULTI") + _copies(request, 200) + encode("EXEC")
                                             for request in slowest_short), 0),
        ("many connections, largest", crowd(slowest), 0),
        ("slow readers", crowd([encode("GET", STRING) * 20, encode("MGET", *[STRING] * 15) * 4,
                                encode("HGETALL", HASH) * 20]), 2),
        ("multiplexed", crowd(MULTIPLEX + _copies(request, 20) for request in slowest_short + slowest_reads), 0),
        ("multiplexed, largest", crowd(MULTIPLEX + request for request in slowest), 0),
        ("multiplexed, slow readers", crowd(MULTIPLEX + request * 200 for request in [
            encode("GET", STRING), encode("MGET", *[STRING] * 15), encode("HGETALL", HASH)]), 2),
    ]:
        store(*TARGETS)
        yield manner, "all"
        exchange(port, payloads, read_after)


def _be_innocent(port, stop, results):
    key, answers = key_in(SLOT + 1, "innocent"), []
    try:
        with Connection(port) as connection:
            while not stop.is_set():
                for words, expected in [(("SET", key, "v"), ["OK"]), (("GET", key), ["v", None])]:
                    began = time.monotonic()
                    reply = connection.call(*words)
                    answers.append((began, time.monotonic() - began, words[0], None if reply in expected else reply))
                    time.sleep(0.001)
    except OSError as error:
        answers.append((time.monotonic(), 0, "connection", repr(error)))
    results.send(answers)


@contextlib.contextmanager
def innocent_client(port):
    """Writes and reads a short value in a process of its own.

    Afterwards the list holds (when it was sent, seconds, command, the reply if it was wrong) for each request.
    """
    stop, (ours, theirs), answers = multiprocessing.Event(), multiprocessing.Pipe(), []
    process = multiprocessing.Process(target=_be_innocent, args=(port, stop, theirs), daemon=True)
    process.start()
    try:
        yield answers
    finally:
        stop.set()
        answers += ours.recv()
        process.join()
