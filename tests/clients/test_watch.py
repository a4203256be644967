"""WATCH from the libraries that would send their transaction to a slot's new owner without it."""

from subprocess import PIPE, Popen

import pytest

from harness import key_in, wait_until

from .test_libraries import NodeLibrary, node_modules  # noqa: F401

KEY = key_in(10)


@pytest.fixture
def connect(request, node_modules):  # noqa: F811
    def connect(name, port):
        library = NodeLibrary(name, port, "primaries")
        request.addfinalizer(library.close)
        return library

    return connect


@pytest.fixture(params=["ioredis", "ioredis-nameless", "valkey-glide"])
def name(request):
    return request.param


def move(cluster):
    target = cluster.outsiders(cluster.tablet(10))[0]
    cluster.admin("move", "10", "--to", target)
    return target


def swap_is_applied(library, value):
    return not isinstance(library.run([["swap", KEY, value]])[0], dict)


@pytest.mark.parametrize("map_is_old", [False, True])
def test_a_server_refuses_the_watch_and_then_the_transaction(cluster, connect, name, map_is_old):
    other, library = cluster.client(), connect(name, cluster["s1"].port)
    library.run([["set", KEY, "100"]])
    if map_is_old:
        move(cluster)
    error = library.run([["watch", [KEY]]])[0]["error"]
    assert all(way in error for way in ("IFVERSION", "gimbal proxy", "CLIENT CAPA KEEPS-WATCH"))
    other.call("DECRBY", KEY, 70)
    assert "WATCH was refused" in library.run([["swap", KEY, "99"]])[0]["error"]
    assert other.call("GET", KEY) == "30"
    # One that never meant to watch.
    assert library.run([["swap", KEY, "1"]]) == ["30"]


def test_the_proxy_refuses_them_too_since_it_may_be_restarted(cluster, connect, name):
    library = connect(name, cluster.add_proxy().port)
    library.run([["set", KEY, "100"]])
    assert "CLIENT CAPA KEEPS-WATCH" in library.run([["watch", [KEY]]])[0]["error"]
    assert "WATCH was refused" in library.run([["swap", KEY, "99"]])[0]["error"]
    assert cluster.client().call("GET", KEY) == "100"


def test_the_proxy_keeps_the_watch_through_a_move(cluster, connect, name):
    other, library = cluster.client(), connect(name, cluster.add_proxy().port)
    promise = ["client", "CAPA", "KEEPS-WATCH"]
    library.run([["customCommand", promise] if name == "valkey-glide" else promise])
    library.run([["set", KEY, "100"]])
    for is_changed in (True, False):
        assert library.run([["watch", [KEY]]]) == ["OK"]
        if is_changed:
            other.call("DECRBY", KEY, 70)
        move(cluster)
        library.run([["get", KEY]])
        assert swap_is_applied(library, "99") != is_changed
        assert other.call("GET", KEY) == ("30" if is_changed else "99")


def test_a_dedicated_connection_may_say_that_it_keeps_its_watch(cluster, connect):
    owner = cluster[cluster.tablet(10)["owner"]]
    other, library = cluster.client(), connect("ioredis-plain", owner.port)
    library.run([["set", KEY, "100"]])
    assert library.run([["client", "CAPA", "KEEPS-WATCH"], ["watch", KEY]]) == ["OK", "OK"]
    assert library.run([["swap", KEY, "90"]]) == ["100"]
    library.run([["watch", KEY]])
    other.call("DECRBY", KEY, 60)
    move(cluster)
    assert not swap_is_applied(library, "89")
    assert other.call("GET", KEY) == "30"


def test_a_watched_exec_behind_a_redirected_command_is_nil(cluster):
    owner = cluster.connect(cluster.tablet(10)["owner"])
    assert owner.pipeline([("SET", KEY, 100), ("WATCH", KEY)]) == ["OK", "OK"]
    move(cluster)
    wait_until(lambda: str(owner.call("GET", KEY)).startswith("MOVED"), "the redirect")
    assert owner.pipeline([("GET", KEY), ("MULTI",), ("SET", KEY, 99), ("EXEC",)])[-1] is None


RUBY_THAT_READS = """
require 'redis'
$stdout.sync = true
client, key = Redis.new(cluster: ["redis://127.0.0.1:#{ARGV[0]}"]), ARGV[1]
2.times do
  client.watch(key) do
    value = client.get(key).to_i
    puts value
    $stdin.gets
    puts client.get(key)
    p client.multi { |transaction| transaction.set(key, value - 1) }
  end
end
"""


@pytest.mark.parametrize("seat", ["outsider", "backup"])
def test_a_read_does_not_lead_ruby_away_from_its_watch(cluster, seat):
    other, tablet = cluster.client(), cluster.tablet(10)
    target = cluster.outsiders(tablet)[0] if seat == "outsider" else tablet["backups"][0]
    other.call("SET", KEY, 100)
    command = ["ruby", "-e", RUBY_THAT_READS, str(cluster[tablet["owner"]].port), KEY]
    with Popen(command, stdin=PIPE, stdout=PIPE, text=True) as ruby:
        assert ruby.stdout.readline() == "100\n"
        cluster.admin("move", "10", "--to", target)
        other.call("DECRBY", KEY, 50)
        assert ruby.communicate("\n\n")[0].split() == ["50", "nil", "50", "50", '["OK"]']
    assert other.call("GET", KEY) == "49"
