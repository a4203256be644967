"""Random requests, good and bad, on collections that grow to many pages and shrink again."""

import re

from .random_commands import RandomCommands

KEYS = {
    "hash": ["{t}h1", "{t}h2"],
    "set": ["{t}s1", "{t}s2", "{t}s3"],
    "zset": ["{t}z1", "{t}z2", "{t}z3"],
    "list": ["{t}l1", "{t}l2"],
    "string": ["{t}b1", "{t}b2"],
}
# Only their counts are compared, since Redis also keeps its last count in the string.
SKETCHES = ["{t}p1", "{t}p2", "{t}p3"]
# Ranges of names have a meaning only where all the scores are equal.
LEX = "{t}lex"
ODD_SCORES = [
    "inf",
    "-inf",
    "+inf",
    "0.1",
    "1e30",
    "-2.5e-7",
    "0x10",
    "nan",
    "",
    " 1",
    "1e999",
    "x",
]

SHAPES = {
    "HSET HSET HSET": "hash many name value",
    "HDEL HMGET": "hash many name",
    "HGET HEXISTS HSTRLEN": "hash name",
    "HSETNX": "hash name value",
    "HINCRBY": "hash name integer",
    "HLEN HGETALL HKEYS HVALS": "hash",
    "HRANDFIELD": "hash everything withvalues",
    "SADD SADD SADD SREM SMISMEMBER": "set many name",
    "SISMEMBER": "set name",
    "SCARD SMEMBERS": "set",
    "SRANDMEMBER": "set everything",
    "SPOP": "set all_or_none",
    "SMOVE": "set set name",
    "SUNION SINTER SDIFF": "* set",
    "SUNIONSTORE SINTERSTORE SDIFFSTORE": "set * set",
    "ZADD ZADD ZADD ZADD": "zset add_options many score name",
    "ZINCRBY": "zset score name",
    "ZREM ZMSCORE": "zset many name",
    "ZSCORE ZRANK ZREVRANK": "zset name",
    "ZCARD": "zset",
    "ZPOPMIN ZPOPMAX": "zset maybe_count",
    "ZRANDMEMBER": "zset everything withscores",
    "ZCOUNT ZREMRANGEBYSCORE": "zset bound bound",
    "ZREMRANGEBYRANK": "zset rank rank",
    "ZRANGE ZREVRANGE": "zset rank rank range_options",
    "ZRANGEBYSCORE ZREVRANGEBYSCORE": "zset bound bound range_options",
    "ZRANGE": "zset bound bound BYSCORE range_options",
    "ZRANGESTORE": "zset zset bound bound BYSCORE range_options",
    "ZUNION ZINTER ZDIFF": "sources combine_options",
    "ZUNIONSTORE ZINTERSTORE ZDIFFSTORE": "zset sources combine_options",
    "ZINTERCARD": "sources limit",
    "SINTERCARD": "2 set set limit",
    "ZMPOP": "2 zset zset pop_options",
    "ZADD": "lex many 0 name",
    "ZLEXCOUNT ZREMRANGEBYLEX": "lex lex_bound lex_bound",
    "ZRANGEBYLEX ZREVRANGEBYLEX": "lex lex_bound lex_bound range_options",
    "ZRANGE ": "lex lex_bound lex_bound BYLEX range_options",
    "LPUSH RPUSH LPUSH RPUSH LPUSHX RPUSHX": "list many name",
    "LPOP RPOP": "list maybe_count",
    "LMPOP": "2 list list list_pop_options",
    "LMOVE": "list list end end",
    "RPOPLPUSH": "list list",
    "LLEN": "list",
    "LINDEX": "list rank",
    "LRANGE LRANGE LTRIM": "list rank rank",
    "LSET LREM": "list rank name",
    "LINSERT LINSERT": "list side name name",
    "LPOS LPOS": "list name search_options",
    "PFADD PFADD": "sketch many visitor",
    "PFCOUNT PFCOUNT": "* sketch",
    "PFMERGE": "* sketch",
    "SETBIT SETBIT": "string bit_offset bit",
    "GETBIT": "string bit_offset",
    "BITCOUNT": "string bit_range",
    "BITPOS": "string bit bit_range",
    "BITOP": "operator string * string",
    "BITFIELD BITFIELD BITFIELD_RO": "string many bitfield",
    "GET STRLEN": "string",
    "MGET": "* key",
    "GETRANGE": "string rank rank",
    "APPEND": "string value",
    "TYPE EXISTS": "key",
    "COPY": "pair copy_options",
    "RENAME": "pair",
}
COMMANDS = [(name, shape) for names, shape in SHAPES.items() for name in names.split()]

# The elements of their replies have no order. The number says how many words each has in RESP2.
UNORDERED = {
    "HGETALL": 2,
    "HKEYS": 1,
    "HVALS": 1,
    "SMEMBERS": 1,
    "SUNION": 1,
    "SINTER": 1,
    "SDIFF": 1,
    "SPOP": 1,
    "SRANDMEMBER": 1,
    "HRANDFIELD": 1,
    "ZRANDMEMBER": 1,
}


def _without_minus_zero(reply):
    return (
        [_without_minus_zero(part) for part in reply]
        if isinstance(reply, list)
        else "0"
        if reply == "-0"
        else reply
    )


def comparable(request, reply):
    """Takes out the documented differences: the order of some replies, and the sign of a 0."""
    if request[0].startswith("Z"):
        reply = _without_minus_zero(reply)
    if request[0] not in UNORDERED or not isinstance(reply, list):
        return reply
    step = (
        2
        if request[-1] in ("WITHVALUES", "WITHSCORES") and reply and isinstance(reply[0], str)
        else UNORDERED[request[0]]
    )
    return sorted(reply[i:i + step] for i in range(0, len(reply), step))


class RandomCollections(RandomCommands):
    def __init__(self, seed, names):
        super().__init__(seed)
        self.names = names

    def command(self):
        name, shape = self.random.choice(COMMANDS)
        times = (
            self.random.choice([1, 1, 2, 3, self.names // 4])
            if "many" in shape
            else self.random.randint(1, 3)
        )
        once, _, repeated = shape.replace("many", "*").partition("*")
        request = [name]
        for word in once.split() + repeated.split() * times:
            self.may_be_odd = times <= 3
            request += getattr(self, word)() if word.islower() else [word]
        # Without their count, some replies would be random. The errors for a
        # wrong number of keys differ.
        if self.chance(0.03) and not re.search("RAND|SPOP|CARD|Z(UNION|INTER|DIFF)", name):
            request.pop()
        elif self.chance(0.02):
            request.append("{t}extra")
        # Later versions of Redis accept these, and so does Gimbal.
        is_newer = (name, len(request)) in [("BITCOUNT", 3), ("ZRANK", 4), ("ZREVRANK", 4)]
        return self.command() if is_newer else request

    def requests(self, count):
        return [self.command() for _ in range(count)]

    @staticmethod
    def keys_of_the_wrong_type(connection):
        return [
            key
            for kind, keys in KEYS.items()
            for key in keys
            if connection.call("TYPE", key) != kind
        ]

    def of_type(self, kind):
        return [self.random.choice(KEYS[kind])] if self.chance(0.98) else self.key()

    def key(self):
        return [self.random.choice([key for keys in KEYS.values() for key in keys])]

    def hash(self):
        return self.of_type("hash")

    def set(self):
        return self.of_type("set")

    def zset(self):
        return self.of_type("zset")

    def string(self):
        return self.of_type("string")

    def list(self):
        return self.of_type("list")

    def sketch(self):
        return [self.random.choice(SKETCHES)]

    def visitor(self):
        return [self.random.randrange(self.names**2)]

    def end(self):
        return self.pick("LEFT", "left", "RIGHT", "RIGHT", "x")

    def side(self):
        return self.pick("BEFORE", "after", "AFTER", "x")

    def list_pop_options(self):
        return self.pick("LEFT", "right", "LEFT COUNT 3", "RIGHT count 200", "LEFT COUNT 0", "x")

    def search_options(self):
        return [
            *self.pick("", "", "RANK 2", "rank -1", "RANK -3", "RANK 0", "RANK x"),
            *self.pick("", "", "COUNT 0", "count 2", "COUNT -1"),
            *self.pick("", "", "MAXLEN 0", "MAXLEN 40", "MAXLEN x"),
        ]

    def bit(self):
        return self.pick("0", "0", "1", "1", "1", "2")

    def bit_offset(self):
        return (
            self.pick("-1", "x", "4294967296")
            if self.may_be_odd and self.chance(0.1)
            else [self.random.randrange(self.names * 100)]
        )

    def bit_range(self):
        return [*self.rank(), *self.rank(), *self.pick("BIT", "byte", "x")][
            : self.random.randint(0, 3)
        ]

    def operator(self):
        return self.pick("AND", "or", "XOR", "NOT", "x")

    def bitfield(self):
        verb = self.random.choice(["GET", "GET", "set", "INCRBY", "OVERFLOW"])
        if verb == "OVERFLOW":
            return [verb, *self.pick("WRAP", "sat", "FAIL", *["x"] * self.may_be_odd)]
        kind = self.pick(
            "u1", "i1", "u8", "i5", "i32", "u63", "i64", *["u64", "x"] * self.may_be_odd
        )
        offset = (
            [f"#{self.random.randrange(self.names)}"] if self.chance(0.5) else self.bit_offset()
        )
        return [
            verb,
            *kind,
            *offset,
            *self.pick("1", "-1", "100", "-300", str(2**62), str(-(2**62))) * (verb != "GET"),
        ]

    def lex(self):
        return [LEX]

    def pair(self):
        return self.random.choices(self.random.choice(list(KEYS.values())), k=2)

    def name(self):
        number = self.random.randrange(self.names)
        return [
            ["", b"\0", b"\xff\xfe"][number]
            if number < 3
            else f"{number}".rjust(200 * (number % 16 == 0), "n")
        ]

    def score(self):
        return [
            self.random.choice(ODD_SCORES)
            if self.may_be_odd and self.chance(0.2)
            else self.random.randint(-50, 50) / 2
        ]

    def bound(self):
        score = self.random.choice(["-inf", "+inf"]) if self.chance(0.1) else self.score()[0]
        return [f"{'(' * self.chance(0.3)}{score}"]

    def lex_bound(self):
        return [
            self.random.choice(["-", "+", "x", "", "(", "["])
            if self.chance(0.2)
            else f"{self.random.choice('([')}{self.random.randrange(self.names)}"
        ]

    def rank(self):
        return (
            self.integer()
            if self.chance(0.3)
            else [self.random.randint(-self.names // 2, self.names // 2)]
        )

    def pick(self, *choices):
        return self.random.choice(choices).split()

    def everything(self):
        return self.pick("1000000", "1000000", "0", "x", "-9223372036854775808")

    def all_or_none(self):
        return self.pick("1000000", "0", "0", "0", "-1", "x")

    def maybe_count(self):
        return self.pick("", "", "0", "1", "3", "100", "-1", "x")

    def withvalues(self):
        return self.pick("", "WITHVALUES")

    def withscores(self):
        return self.pick("", "WITHSCORES")

    def sources(self):
        return [2, *self.zset(), *(self.set() if self.chance(0.3) else self.zset())]

    def combine_options(self):
        weights = ["WEIGHTS", *self.pick("1", "-2", "0", "x"), *self.pick("1", "0.5", "0")]
        return [
            *weights * self.chance(0.4),
            *self.pick("", "", "AGGREGATE min", "aggregate MAX", "AGGREGATE x"),
            *self.withscores(),
        ]

    def limit(self):
        return self.pick("", "LIMIT 0", "limit 3", "LIMIT -1")

    def pop_options(self):
        return self.pick("MIN", "max", "MIN COUNT 3", "MAX count 200", "MIN COUNT 0", "x")

    def copy_options(self):
        return self.pick("", "REPLACE", "REPLACE", "DB 0")

    def add_options(self):
        return self.options(["NX", "xx", "GT", "lt", "CH", "ch", "INCR"])

    def range_options(self):
        limit = [
            "LIMIT",
            *self.pick("0", "0", "2", "40", "-1", "x"),
            *self.pick("-1", "0", "1", "30", "-7"),
        ]
        return [
            *["REV"] * self.chance(0.25),
            *limit * self.chance(0.3),
            *["withscores"] * self.chance(0.4),
        ]
