"""Random requests, good and bad, for the commands and options that Gimbal and Redis both have."""

import random

KEYS = [b"{t}a", b"{t}b", b"{t}c", b"{t}\x00\r\n\xff"]
FIELDS = [b"f", b"g", b"", b"\x00\xff", b"n"]
INTEGERS = ["0", "1", "-1", "7", "-300", "9223372036854775807", "-9223372036854775808"]
NOT_INTEGERS = ["", "x", "01", "+1", "-0", " 1", "1 ", "1.5", "9223372036854775808"]
FLOATS = ["0.1", "-2.5e3", "1e30", "3.0", ".5", "0x10", "inf", "nan", "1e5000", "1e-20"]
YEAR_2100 = 4102444800

# Their replies depend on when each server read its clock.
CLOCK_READERS = {"TTL": 1, "PTTL": 1000, "EXPIRETIME": 1, "PEXPIRETIME": 1000}

# Each word is an argument: one of the methods below, or with "*" one to three rounds of them.
SHAPES = {
    "GET GETDEL STRLEN INCR DECR TYPE PERSIST HGETALL HLEN HKEYS HVALS": "key",
    " ".join(CLOCK_READERS): "key",
    "RENAME RENAMENX": "key key",
    "GETRANGE": "key integer integer",
    "SETRANGE": "key offset value",
    "MGET EXISTS TOUCH DEL UNLINK": "* key",
    "MSET MSETNX": "* key value",
    "SETNX GETSET APPEND": "key value",
    "SET SET SET": "key value set_options",
    "GETEX": "key getex_options",
    "SETEX": "key ex value",
    "PSETEX": "key px value",
    "EXPIRE": "key ex expire_options",
    "PEXPIRE": "key px expire_options",
    "EXPIREAT": "key exat expire_options",
    "PEXPIREAT": "key pxat expire_options",
    "INCRBY DECRBY": "key integer",
    "INCRBYFLOAT": "key value",
    "HSET HSET HMSET": "key * field value",
    "HSETNX HINCRBYFLOAT": "key field value",
    "HGET HEXISTS HSTRLEN": "key field",
    "HSCAN": "key hscan_options",
    "HMGET HDEL": "key * field",
    "HINCRBY": "key field integer",
    "ECHO PING": "value",
}
COMMANDS = [(name, shape) for names, shape in SHAPES.items() for name in names.split()]


class RandomCommands:
    def __init__(self, seed):
        self.random = random.Random(seed)
        # Far apart and never repeated, so that which of two deadlines is later is never a race.
        self.hours = self.random.sample(range(1, 100_000), 99_999)

    def command(self):
        name, shape = self.random.choice(COMMANDS)
        once, _, repeated = shape.partition("*")
        words = once.split() + repeated.split() * self.random.randint(1, 3)
        request = [name] + [argument for word in words for argument in getattr(self, word)()]
        if len(request) > 1 and self.chance(0.03):
            request.pop()
        elif "key" not in repeated and self.chance(0.02):
            request.append("extra")
        return request

    def transaction(self):
        """Some requests, with a WATCH before them or not, then a MULTI block."""
        watch = [["WATCH", *self.key()] for _ in range(self.random.randint(0, 2))]
        between = [self.command() for _ in range(self.random.randint(0, 3))]
        between += [["UNWATCH"]] * self.chance(0.1)
        queued = [self.command() for _ in range(self.random.randint(0, 5))]
        queued = [request for request in queued if request[0] not in CLOCK_READERS]
        for mistake in (["MULTI"], ["WATCH", KEYS[0]], ["NOPE", "x"]):
            queued += [mistake] * self.chance(0.03)
        return [*watch, *between, ["MULTI"], *queued, ["DISCARD" if self.chance(0.1) else "EXEC"]]

    def requests(self, count):
        made = 0
        while made < count:
            if self.chance(0.01):
                batch = [[self.random.choice(["EXEC", "DISCARD"])]]
            else:
                batch = self.transaction() if self.chance(0.1) else [self.command()]
            made += len(batch)
            yield from batch

    def chance(self, probability):
        return self.random.random() < probability

    def key(self):
        return [self.random.choice(KEYS)]

    def field(self):
        return [self.random.choice(FIELDS)]

    def integer(self):
        return [self.random.choice(NOT_INTEGERS if self.chance(0.15) else INTEGERS)]

    def offset(self):
        return [self.random.choice(["0", "1", "5", "40", "-1", "x"])]

    def hscan_options(self):
        return self.random.choice(["0", "0", "x", "0 MATCH [fn]", "0 count 1 match ?", "0 COUNT 0", "0 TYPE hash"]).split()

    def value(self):
        if self.chance(0.5):
            return self.integer()
        if self.chance(0.5):
            return [self.random.choice(FLOATS)]
        return [self.random.randbytes(self.random.randint(0, 60))]

    def time(self, start, per_second):
        if self.chance(0.15):
            return [self.random.choice(["0", "-5", "x", "1.5", "9223372036854775807"])]
        if start and self.chance(0.1):
            return ["1"]
        return [(start + self.hours.pop() * 3600) * per_second]

    def ex(self):
        return self.time(0, 1)

    def px(self):
        return self.time(0, 1000)

    def exat(self):
        return self.time(YEAR_2100, 1)

    def pxat(self):
        return self.time(YEAR_2100, 1000)

    def options(self, words):
        chosen = self.random.choices(words, k=self.random.choice([0, 0, 1, 1, 2, 3]))
        timed = ("ex", "px", "exat", "pxat")
        return [a for w in chosen for a in [w, *(getattr(self, w)() if w in timed else [])]]

    def set_options(self):
        return self.options(["NX", "xx", "Get", "KEEPTTL", "ex", "px", "exat", "pxat"])

    def getex_options(self):
        return self.options(["PERSIST", "ex", "px", "exat", "pxat"])

    def expire_options(self):
        return self.options(["NX", "xx", "GT", "lt"])
