"""Debian's ruby-redis, which takes a replica to have exactly the slots of one primary."""

import pytest

from .test_tools import output_of

# Prints the number of MOVED replies in each of two passes over the same keys.
COUNT_REDIRECTS = """
require 'redis'
moved = 0
TracePoint.new(:raise) { |event| moved += 1 if event.raised_exception.message.start_with?('MOVED') }.enable
port, replica = ARGV
redis = Redis.new(cluster: ["redis://127.0.0.1:#{port}"], replica: replica == 'True')
2.times do
  moved = 0
  2000.times { |i| redis.set("key#{i}", i); raise 'wrong value' unless redis.get("key#{i}") == i.to_s }
  puts moved
end
raise 'wrong script reply' unless redis.evalsha(redis.script(:load, 'return 7'), keys: ['key1']) == 7
"""


def redirects(cluster, replica=False):
    return [int(line) for line in output_of("ruby", "-e", COUNT_REDIRECTS, cluster["s1"].port, replica).split()]


@pytest.mark.parametrize("replica", [False, True])
def test_it_sees_no_redirect_on_an_idle_cluster_that_hides_its_backups(new_cluster, replica):
    cluster = new_cluster(servers=0, init=False, threads=2)
    for _ in range(5):
        cluster.add_server("--hide-backups")
    cluster.init()
    assert redirects(cluster, replica) == [0, 0]


def test_otherwise_it_is_redirected_until_it_has_learnt_each_slot(cluster):
    first, second = redirects(cluster)
    print(f"{first} redirects in 2,000 pairs of requests")
    # When the first is 0, the library has been fixed and --hide-backups can go.
    assert first > 10 * second
