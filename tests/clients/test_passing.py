"""Libraries that a MOVED would lead to a wrong answer get none."""

from pathlib import Path
from subprocess import PIPE, Popen

import pytest

from harness import key_in, wait_until

from .test_libraries import node_modules  # noqa: F401

HERE = Path(__file__).parent
NEW_PYTHON = HERE.parents[1] / "build/others/peers/bin/python"
KEY = key_in(10)

# Each counts at KEY until its input ends. It prints how often, and how many replies were amiss.
ASYNCIO = """
import asyncio, sys, redis.asyncio
async def main(port, key):
    client = await redis.asyncio.RedisCluster("127.0.0.1", int(port)).initialize()
    end, counts = asyncio.ensure_future(asyncio.to_thread(sys.stdin.read)), []
    async def count():
        while not end.done():
            counts.append(await client.incr(key))
    await asyncio.gather(*(count() for _ in range(40)))
    print(len(counts), len(counts) - len(set(counts)))
asyncio.run(main(*sys.argv[1:]))
"""
THREADS = """
import concurrent.futures, sys, redis
client = redis.RedisCluster("127.0.0.1", int(sys.argv[1]))
pool = concurrent.futures.ThreadPoolExecutor(3)
end = pool.submit(sys.stdin.read)
def count(length):
    while not end.done():
        pipeline = client.pipeline()
        for _ in range(length):
            pipeline.incr(sys.argv[2])
        counts = pipeline.execute()
        yield length, counts != sorted(counts)
print(*map(sum, zip(*sum(pool.map(lambda length: list(count(length)), (1, 1000)), []))))
"""
RUBY = """
require "redis"
client, sent, amiss = Redis.new(cluster: ["redis://127.0.0.1:#{ARGV[0]}"]), 0, 0
until IO.select([$stdin], nil, nil, 0)
  counts = client.pipelined { |p| 500.times { p.incr(ARGV[1]) } }
  amiss += 1 if counts != (sent + 1..sent + 500).to_a
  sent += 500
end
puts "#{sent} #{amiss}"
"""
IOREDIS = """
const [port, key] = process.argv.slice(1);
const {Cluster} = require("ioredis");
const client = new Cluster([{host: "127.0.0.1", port: +port}], {scaleReads: "slave"});
let running = true, sent = 0, amiss = 0;
process.stdin.resume().once("end", () => (running = false));
client.once("ready", async () => {
  await Promise.all(Array.from({length: 20}, async () => {
    for (; running; sent++) {
      const [[failed, count], [unread, read]] = await client.pipeline().incr(key).get(key).exec();
      amiss += Boolean(failed || unread || read < count);
    }
  }));
  process.stdout.write(`${sent} ${amiss}\\n`, () => process.exit());
});
"""
PROGRAMS = {"asyncio": [NEW_PYTHON, "-c", ASYNCIO], "threads": [NEW_PYTHON, "-c", THREADS],
            "ruby": ["ruby", "-e", RUBY], "ioredis": ["node", "-e", IOREDIS]}


@pytest.mark.parametrize("name", PROGRAMS)
@pytest.mark.usefixtures("node_modules")
def test_moves_neither_repeat_nor_reorder_a_librarys_writes(cluster, name):
    if PROGRAMS[name][0] == NEW_PYTHON and not NEW_PYTHON.exists():
        pytest.skip("it needs redis-py 7.4; run tests/open/prepare.sh")
    other, first = cluster.client(), cluster.tablet(10)

    def await_more():
        goal = int(other.call("GET", KEY) or 0) + 2500
        wait_until(lambda: int(other.call("GET", KEY) or 0) >= goal, "more increments")

    targets = cluster.outsiders(first)[0], first["owner"], first["backups"][0], first["owner"]
    command = [*PROGRAMS[name], str(cluster["s1"].port), KEY]
    with Popen(command, stdin=PIPE, stdout=PIPE, cwd=HERE) as program:
        for target in targets:
            await_more()
            cluster.admin("move", "10", "--to", target)
        await_more()
        sent, amiss = map(int, program.communicate()[0].split())
    assert (sent, amiss) == (int(other.call("GET", KEY)), 0)


def test_what_is_passed_on_has_the_owners_replies(cluster):
    outsider = cluster.outsiders(cluster.tablet(10))[0]
    stranger = cluster.connect(outsider)
    tagged = f"{KEY}hash"
    digest = stranger.call("script", "load", "return redis.call('incr', KEYS[1])")
    writes = [("set", KEY, 1), ("evalsha", digest, 1, KEY), ("hset", tagged, "a", "b")]
    assert stranger.pipeline(writes) == ["OK", 2, 1]
    transaction = [("multi",), ("incr", KEY), ("ping",), ("get", KEY), ("exec",)]
    assert stranger.pipeline(transaction)[-1] == [3, "PONG", "3"]
    assert str(stranger.call("incr", tagged)).startswith("WRONGTYPE")
    large = "v" * 1_000_000
    assert stranger.pipeline([("set", KEY, large)] + [("get", KEY)] * 20) == ["OK"] + [large] * 20
    assert str(cluster.connect(outsider).call("GET", KEY)).startswith("MOVED")


RUBY_THAT_WATCHES = """
require "redis"
$stdout.sync = true
client, key = Redis.new(cluster: ["redis://127.0.0.1:#{ARGV[0]}"], reconnect_attempts: 0), ARGV[1]
client.watch(key) do
  puts client.get(key)
  $stdin.gets
  client.send(ARGV[2], "#{key}other")
  p client.multi { |transaction| transaction.set(key, 99) }
end
"""


@pytest.mark.parametrize("between", ["incr", "watch"])
def test_ruby_keeps_its_watch_whatever_it_sends_before_the_transaction(cluster, between):
    other = cluster.client()
    other.call("SET", KEY, 100)
    command = ["ruby", "-e", RUBY_THAT_WATCHES, str(cluster["s1"].port), KEY, between]
    with Popen(command, stdin=PIPE, stdout=PIPE, text=True) as ruby:
        assert ruby.stdout.readline() == "100\n"
        cluster.admin("move", "10", "--to", cluster.outsiders(cluster.tablet(10))[0])
        other.call("DECRBY", KEY, 50)
        assert ruby.communicate("\n")[0] == "nil\n"
    assert other.call("GET", KEY) == "50"
