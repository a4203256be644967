"""The same scripts go to Gimbal and to a real Redis, and must get the same replies."""

import hashlib
import json
import random

import pytest

from harness import Error, slot_of

from .random_commands import CLOCK_READERS, KEYS, RandomCommands
from .test_differential import typed

SCRIPTS = r"""
return {1, 2.9, -2.9, 'a', true, false, {3, {}}, nil, 4}
return {KEYS, ARGV, #KEYS, #ARGV}
return {redis.status_reply('FINE'), redis.error_reply('NO way'), {ok = 1}, 2^63}
return redis.error_reply('word')
return redis.error_reply('-CODE and text')
error('plain')
error({err = 'MINE own'})
local x = nil + 1
return unknown
x = 1
string.len = nil
return 1 +
return redis.call('nope')
return redis.call('get')
return redis.call('get', {})
return redis.call()
return redis.pcall('multi')
redis.call('set', KEYS[1], 'x') return {pcall(redis.call, 'incr', KEYS[1])}
return redis.call('incr', KEYS[1])
return {xpcall(function() error('a', 0) end, function(e) return e .. 'b' end)}
local all = {} for _, n in ipairs({0.1, 1e15, 2^53, 1e17, -3, 1/3}) do redis.call('set', KEYS[1], n) all[#all + 1] = redis.call('get', KEYS[1]) end return all
return {redis.sha1hex(''), redis.replicate_commands(), redis.LOG_WARNING, #redis.call('time')}
return {bit.tobit(2^32 + 5), bit.band(-1, 255, 15), bit.bor(1, 2), bit.bxor(5, 1), bit.bnot(0), bit.lshift(1, 31), bit.rshift(-1, 28), bit.arshift(-256, 4), bit.rol(2^31, 33), bit.ror(1, 1), bit.bswap(1), bit.tohex(255), bit.tohex(-1, -4)}
local t = {5, 3, 9, 1} table.sort(t) table.insert(t, 2, 7) table.insert(t, 8) return {table.remove(t, 1), table.remove(t), table.concat(t, ','), unpack(t)}
return {('%5.2f|%s|%q'):format(1.5, 'a', 'b\n'), ('ab'):rep(3), ('ab'):rep(-1), string.char(65, 66), math.max(1, '7'), math.random(3, 3)}
return {('a b'):gsub('%w', {a = 1}), (('abc'):gsub('.', function(c) if c ~= 'b' then return c:upper() end end)), ('a.b'):find('.', 1, true)}
return {cjson.encode({1, nil, 3}), cjson.encode({[2.5] = 1}), cjson.encode({}), (pcall(cjson.encode, {[100] = 1})), (pcall(cjson.encode, 1/0)), cjson.decode('null') == cjson.null}
return {cmsgpack.pack(1, 'a', {}), cmsgpack.pack({[2] = 1}), (pcall(cmsgpack.unpack, '\146\1')), cmsgpack.unpack('\1\2')}
""".strip().splitlines()

# Returns every reply with its Lua type. It may not raise an error, after which Redis would keep its writes.
RUN_COMMANDS = """
local replies, at = {}, 1
while at <= #ARGV do
  local reply = redis.pcall(unpack(ARGV, at + 1, at + ARGV[at]))
  replies[#replies + 1], at = {type(reply), reply}, at + ARGV[at] + 1
end
return replies"""

MATCH = """
local text, pattern, start = unpack(ARGV)
local function all() local found = {} for a, b in text:gmatch(pattern) do found[#found + 1] = {a, b} end return found end
local function try(...) local result = {pcall(...)} return result[1] and result end
return {try(string.find, text, pattern, start), try(string.match, text, pattern, start), try(all),
        try(string.gsub, text, pattern, '<%1%%%0>'), try(string.gsub, text, pattern, '', start)}"""
PATTERN_PARTS = "a b . %a %d %S %% %. [ab] [^a] [a-c%d] []] [%]-] * + - ? ( ) () (a) (.-) ^ $ %b() %f[%w] %1 % [".split()

RECODE = """
local ok, value = pcall(cjson.decode, ARGV[1])
return ok and {cjson.encode(value), cmsgpack.pack(value), cjson.encode({cmsgpack.unpack(cmsgpack.pack(value))})}"""


@pytest.fixture
def both(new_cluster, new_redis):
    """Sends a request to each, and returns the reply that they agree on."""
    cluster = new_cluster(servers=3)
    connections = cluster.connect(cluster.tablet(slot_of(KEYS[0].decode()))["owner"]), new_redis()[1]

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
    for request in [("EVALSHA", sha, 1, KEYS[0]), ("SCRIPT", "LOAD", source), ("SCRIPT", "EXISTS", sha, "x"),
                    ("EVALSHA", sha.upper(), 1, KEYS[0]), ("EVALSHA_RO", sha, 1, KEYS[0]), ("EVAL_RO", "return 1", 0),
                    ("MULTI",), ("EVALSHA", sha, 1, KEYS[0]), ("EXEC",),
                    ("SCRIPT", "FLUSH", "NOW"), ("SCRIPT", "FLUSH"), ("EVALSHA", sha, 0), ("SCRIPT", "KILL"),
                    ("SCRIPT", "LOAD", "("), ("EVAL", "", -1), ("EVAL", "", 2, "k"), ("EVAL", "", "x"), ("EVAL", "", 0),
                    ("COMMAND", "GETKEYS", "EVAL", "", 2, "a", "b", "c")]:
        both(*request)


@pytest.mark.sanitized
def test_random_commands_in_scripts(both):
    commands = RandomCommands(seed=1)
    for _ in range(2000):
        requests = [request for request in (commands.command() for _ in range(4))
                    if request[0] not in {*CLOCK_READERS, "PING", "ECHO"}]
        assert not isinstance(both("EVAL", RUN_COMMANDS, len(KEYS), *KEYS,
                                   *(word for request in requests for word in (len(request), *request))), Error)


@pytest.mark.sanitized
def test_random_patterns(both):
    draw = random.Random(1)
    for _ in range(10_000):
        text = "".join(draw.choices("aaab1 ().]%", k=draw.randint(0, 10)))
        both("EVAL", MATCH, 0, text, "".join(draw.choices(PATTERN_PARTS, k=draw.randint(0, 5))), draw.randint(-3, 4))


@pytest.mark.sanitized
def test_random_json_and_message_pack(both):
    draw = random.Random(1)

    def value(depth):
        # An object has one field, because the order of several is not defined.
        return draw.choice([
            lambda: draw.choice([True, False, 0.5, 0.1, -1e300, 1e-7, 2.0**63]),
            lambda: draw.choice([1, -1]) * 2**draw.randint(0, 53) - draw.randint(0, 1),
            lambda: "".join(draw.choices('a/"\\\n\x00\x7f\xe9\u20ac\U0001f600', k=draw.choice([0, 3, 20, 200]))),
            lambda: [value(depth + 1) for _ in range(draw.choice([0, 1, 2, 17]))],
            lambda: {"field": value(depth + 1)},
        ][:5 if depth < 2 else 3])()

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
    replies = owner.pipeline([("MULTI",), ("ZREM", "z", "member0"), ("EVAL", fail, 1, "z", 2000, 2049),
                              ("ZREM", "z", "member1"), ("EXEC",)])[-1]
    assert "undone" in replies[1]
    assert owner.call("ZRANGE", "z", 0, -1) == [f"member{i}" for i in range(2, 2000)]
    cluster.assert_copies_identical(slot_of("z"), slot_of("z"))
