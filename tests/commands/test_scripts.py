"""The same scripts go to Gimbal and to a real Redis, and must get the same replies."""

import hashlib
import json
import random
from pathlib import Path

import pytest

from harness import Error, slot_of

from .random_commands import CLOCK_READERS, KEYS, RandomCommands
from .test_differential import typed

# One on each line.
SCRIPTS = (Path(__file__).parent / "scripts.txt").read_text().splitlines()

# Returns every reply with its Lua type. It may not raise an error, after
# which Redis would keep its writes.
RUN_COMMANDS = """
local replies, at = {}, 1
while at <= #ARGV do
  local reply = redis.pcall(unpack(ARGV, at + 1, at + ARGV[at]))
  replies[#replies + 1], at = {type(reply), reply}, at + ARGV[at] + 1
end
return replies"""

MATCH = """
local text, pattern, start = unpack(ARGV)
local function all()
  local found = {} for a, b in text:gmatch(pattern) do found[#found + 1] = {a, b} end return found
end
local function try(...) local result = {pcall(...)} return result[1] and result end
return {try(string.find, text, pattern, start), try(string.match, text, pattern, start), try(all),
        try(string.gsub, text, pattern, '<%1%%%0>'), try(string.gsub, text, pattern, '', start)}"""
PATTERN_PARTS = """a b . %a %d %S %% %. [ab] [^a] [a-c%d] []] [%]-] * + - ? ( ) () (a) (.-) ^ $ %b()
                   %f[%w] %1 % [""".split()

RECODE = """
local ok, value = pcall(cjson.decode, ARGV[1])
return ok and {cjson.encode(value), cmsgpack.pack(value),
               cjson.encode({cmsgpack.unpack(cmsgpack.pack(value))})}"""


@pytest.fixture
def both(new_cluster, new_redis):
    """Sends a request to each, and returns the reply that they agree on."""
    cluster = new_cluster(servers=3)
    connections = (
        cluster.connect(cluster.tablet(slot_of(KEYS[0].decode()))["owner"]),
        new_redis()[1],
    )

    def call(*request):
        ours, theirs = (connection.call(*request) for connection in connections)
        assert typed(ours) == typed(theirs), request
        return ours

    call.connections = connections
    return call


@pytest.mark.sanitized
@pytest.mark.parametrize("protocol", [2, 3])
def test_scripts_and_their_commands_reply_as_in_redis(both, protocol):
    for connection in both.connections:
        connection.call("HELLO", protocol)
    for script in SCRIPTS:
        both("EVAL", script, 1, KEYS[0], "first", "")

    source = "return redis.call('del', KEYS[1])"
    sha = hashlib.sha1(source.encode()).hexdigest()
    for request in [
        ("EVALSHA", sha, 1, KEYS[0]),
        ("SCRIPT", "LOAD", source),
        ("SCRIPT", "EXISTS", sha, "x"),
        ("EVALSHA", sha.upper(), 1, KEYS[0]),
        ("EVALSHA_RO", sha, 1, KEYS[0]),
        ("EVAL_RO", "return 1", 0),
        ("MULTI",),
        ("EVALSHA", sha, 1, KEYS[0]),
        ("EXEC",),
        ("SCRIPT", "FLUSH", "NOW"),
        ("SCRIPT", "FLUSH"),
        ("EVALSHA", sha, 0),
        ("SCRIPT", "KILL"),
        ("EVAL", "#!lua flags=nonsense\nreturn 1", 0),
        ("EVAL", "#!perl\n1", 0),
        ("SCRIPT", "LOAD", "#!lua a=b\n"),
        ("EVAL", "#!lua", 0),
        ("EVAL", "#!lua flags=allow-oom,no-writes\nreturn 1", 0),
        ("SCRIPT", "LOAD", "("),
        ("EVAL", "", -1),
        ("EVAL", "", 2, "k"),
        ("EVAL", "", "x"),
        ("EVAL", "", 0),
        ("COMMAND", "GETKEYS", "EVAL", "", 2, "a", "b", "c"),
    ]:
        both(*request)


@pytest.mark.sanitized
def test_random_commands_in_scripts(both):
    commands = RandomCommands(seed=1)
    for _ in range(2000):
        requests = [
            request
            for request in (commands.command() for _ in range(4))
            if request[0] not in {*CLOCK_READERS, "PING", "ECHO"}
        ]
        assert not isinstance(
            both(
                "EVAL",
                RUN_COMMANDS,
                len(KEYS),
                *KEYS,
                *(word for request in requests for word in (len(request), *request)),
            ),
            Error,
        )


@pytest.mark.sanitized
def test_random_patterns(both):
    draw = random.Random(1)
    for _ in range(10_000):
        text = "".join(draw.choices("aaab1 ().]%", k=draw.randint(0, 10)))
        both(
            "EVAL",
            MATCH,
            0,
            text,
            "".join(draw.choices(PATTERN_PARTS, k=draw.randint(0, 5))),
            draw.randint(-3, 4),
        )


@pytest.mark.sanitized
def test_random_json_and_message_pack(both):
    draw = random.Random(1)

    def value(depth):
        # An object has one field, because the order of several is not defined.
        return draw.choice(
            [
                lambda: draw.choice([True, False, 0.5, 0.1, -1e300, 1e-7, 2.0**63]),
                lambda: draw.choice([1, -1]) * 2 ** draw.randint(0, 53) - draw.randint(0, 1),
                lambda: "".join(
                    draw.choices(
                        'a/"\\\n\x00\x7f\xe9\u20ac\U0001f600', k=draw.choice([0, 3, 20, 200])
                    )
                ),
                lambda: [value(depth + 1) for _ in range(draw.choice([0, 1, 2, 17]))],
                lambda: {"field": value(depth + 1)},
            ][: 5 if depth < 2 else 3]
        )()

    for _ in range(3000):
        text = json.dumps(value(0), ensure_ascii=draw.random() < 0.5, indent=draw.choice([None, 1]))
        cut = draw.randrange(len(text))
        both("EVAL", RECODE, 0, text if draw.random() < 0.7 else text[:cut] + text[cut + 1:])


@pytest.mark.sanitized
def test_a_failed_script_leaves_a_large_collection_as_it_was(new_cluster):
    cluster = new_cluster(servers=3)
    owner = cluster.connect(cluster.tablet(slot_of("z"))["owner"])
    add = "for i = ARGV[1], ARGV[2] do redis.call('zadd', 'z', i, 'member' .. i) end "
    for first in range(0, 2000, 50):
        assert owner.call("EVAL", add, 1, "z", first, first + 49) is None
    fail = add + "redis.call('zremrangebyrank', 'z', 0, 500) redis.call('del', 'z') error('undone')"
    replies = owner.pipeline(
        [
            ("MULTI",),
            ("ZREM", "z", "member0"),
            ("EVAL", fail, 1, "z", 2000, 2049),
            ("ZREM", "z", "member1"),
            ("EXEC",),
        ]
    )[-1]
    assert "undone" in replies[1]
    assert owner.call("ZRANGE", "z", 0, -1) == [f"member{i}" for i in range(2, 2000)]
    cluster.assert_copies_identical(slot_of("z"), slot_of("z"))


def test_a_failed_script_hides_no_earlier_deletion_from_a_watch(new_cluster):
    cluster = new_cluster(servers=3)
    watcher, other = (cluster.connect(cluster.tablet(slot_of("w"))["owner"]) for _ in range(2))
    assert watcher.call("WATCH", "{w}lock") == other.call("SET", "{w}lock", 1) == "OK"
    fail = ("EVAL", "redis.call('set', KEYS[1], 1) error('no')", 1, "{w}x")
    assert other.pipeline([("MULTI",), ("DEL", "{w}lock"), fail, ("EXEC",)])[-1][0] == 1
    assert watcher.pipeline([("MULTI",), ("SET", "{w}y", 1), ("EXEC",)])[-1] is None


def test_two_scripts_in_one_millisecond_see_different_times(new_cluster):
    """Sliding windows use the time as a member's name."""
    cluster = new_cluster(servers=3)
    owner = cluster.connect(cluster.tablet(slot_of("k"))["owner"])
    replies = owner.pipeline([("EVAL_RO", "return redis.call('time')", 1, "k")] * 1000)
    times = [int(seconds) * 10**6 + int(micros) for seconds, micros in replies]
    assert times == sorted(times) and len(set(times)) > 900
