"""Unmodified client libraries, through a move and a crash."""

import fcntl
import itertools
import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError

from harness import Connection, key_in, slot_of, wait_until

from .test_tools import EXAMPLE_OUTPUT, EXAMPLES, output_of

HERE = Path(__file__).parent
# Ten in the slots that move, and the rest all over the cluster.
KEYS = [key_in(slot) for slot in [*range(10, 210, 20), *range(300, 16384, 300)]]


@pytest.fixture(scope="session")
def node_modules():
    with open(HERE / "package.json") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if subprocess.run(["npm", "ls"], cwd=HERE, capture_output=True).returncode != 0:
            output_of("npm", "ci", "--ignore-scripts", "--no-audit", cwd=HERE)
    return HERE / "node_modules"


class NodeLibrary:
    def __init__(self, name, port, reads, driver="driver.mjs"):
        program = "ruby" if driver.endswith(".rb") else "node"
        self._process = subprocess.Popen([program, HERE / driver, name, str(port), reads], text=True,
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def run(self, calls):
        """Makes the calls, and returns their results; a failure is a dict."""
        print(json.dumps(calls), file=self._process.stdin, flush=True)
        return json.loads(self._process.stdout.readline())

    def close(self):
        self._process.kill()
        self._process.communicate()


class MendedCluster(RedisCluster):
    """As docs/clients.md advises for redis-py 4.3.4."""

    def __deepcopy__(self, memo):
        return self


class RedisPy:
    def __init__(self, port, reads="primaries", kind=RedisCluster):
        options = {"read_from_replicas": True, "reinitialize_steps": 1} if reads == "backups" else {}
        redis = kind("127.0.0.1", port, decode_responses=True, **options)
        self.close = redis.close
        # This release has no transactions on a cluster.
        self._methods = {"get": redis.get, "swap": redis.getset, "keys": lambda: list(redis.scan_iter()),
                         "count": lambda: redis.dbsize(target_nodes="primaries"),
                         "flush": lambda: bool(redis.flushall())}

    def run(self, calls):
        return [self._call(*call) for call in calls]

    def _call(self, method, *arguments):
        try:
            return self._methods[method](*arguments)
        except (RedisError, RedisClusterException, IndexError) as error:
            return {"error": repr(error)}


@pytest.fixture(params=["redis-py", "ioredis", "node-redis", "valkey-glide", "ruby-redis"])
def name(request):
    return request.param


@pytest.fixture
def library(request, cluster, name, reads):
    port = cluster["s1"].port
    if name == "redis-py":
        client = RedisPy(port, reads)
    elif name == "ruby-redis":
        client = NodeLibrary(name, port, reads, "driver.rb")
    else:
        request.getfixturevalue("node_modules")
        client = NodeLibrary(name, port, reads)
    yield client
    client.close()


class Writer:
    """Replaces and reads back every key, and knows what each may hold."""

    def __init__(self, library):
        self._library, self._values = library, map(str, itertools.count())
        self._possible = {key: {None} for key in KEYS}
        self.errors = []

    def round(self):
        """Returns whether every call succeeded."""
        errors_before, value = len(self.errors), next(self._values)
        for key, old in zip(KEYS, self._library.run([["swap", key, value] for key in KEYS])):
            # A library that resends after a broken connection may meet its own write.
            self._possible[key].add(value)
            if self._check(key, old):
                self._possible[key] = {value}
        for key, read in zip(KEYS, self._library.run([["get", key] for key in KEYS])):
            self._check(key, read)
        return len(self.errors) == errors_before

    def rounds_during(self, action):
        with ThreadPoolExecutor() as pool:
            done = pool.submit(action)
            while not done.done():
                self.round()
        done.result()

    def _check(self, key, result):
        if isinstance(result, dict):
            self.errors.append(result["error"])
            return False
        assert result in self._possible[key], key
        return True


def first_answer(library, method):
    """A library may fail while it still knows of a dead server, but may never give a wrong answer."""
    return wait_until(lambda: [result for result in library.run([[method]]) if not isinstance(result, dict)],
                      f"an answer to {method}")[0]


def crash(cluster, server):
    cluster[server].kill()
    cluster.wait_for(lambda status: all(t["owner"] != server for t in status["tablets"]), "a failover")


def listed_ports(cluster):
    cluster.wait_map_spread()
    rows = cluster.connect("s1").call("CLUSTER", "SLOTS")
    return {node[1] for row in rows for node in row[2:]}


def test_a_move_takes_no_address_from_the_libraries(cluster):
    """node-redis would fail the calls that it has in flight there."""
    expected = {server.port + offset for server in cluster.servers for offset in range(3)}
    for first in range(10, 16000, 4000):
        assert listed_ports(cluster) == expected
        target = cluster.outsiders(cluster.tablet(first))[0]
        cluster.admin("move", f"{first}-{first + 199}", "--to", target)
    assert listed_ports(cluster) == expected


@pytest.mark.parametrize("reads", ["primaries", "backups"])
def test_a_move_is_invisible_and_a_crash_loses_nothing(cluster, library, name, reads):
    def assert_it_finds_every_key():
        if (name, reads) == ("ruby-redis", "backups"):
            wait_until(lambda: "on any node" in library.run([["count"]])[0]["error"], "a refusal")
        else:
            assert first_answer(library, "count") == len(KEYS)
        if reads == "backups" and name in ("valkey-glide", "ruby-redis"):
            assert "cannot list" in library.run([["keys"]])[0]["error"]
        else:
            assert set(first_answer(library, "keys")) == set(KEYS)

    writer, tablet = Writer(library), cluster.tablet(10)
    target = cluster.outsiders(tablet)[0]
    writer.round()
    assert_it_finds_every_key()
    writer.rounds_during(lambda: cluster.admin("move", "10-209", "--to", target))
    writer.round()
    assert writer.errors == []
    assert_it_finds_every_key()

    writer.rounds_during(lambda: crash(cluster, target))
    wait_until(writer.round, "the library to find the new owners")
    print(f"{len(writer.errors)} errors: {set(writer.errors)}")
    cluster.wait_settled()
    assert_it_finds_every_key()
    first_answer(library, "flush")
    assert cluster.client(tablet["owner"]).pipeline([("GET", key) for key in KEYS]) == [None] * len(KEYS)


def scatter_backups(cluster):
    """Gives a primary slots whose backups are other servers than those of its own."""
    tablet = cluster.tablet(10)
    cluster.admin("move", "10-209", "--to", cluster.outsiders(tablet)[0])
    cluster.wait_map_spread()
    cluster.client().pipeline([("SET", key, key) for key in KEYS])


def redirections(cluster):
    return [cluster.connect(server.name).call("INFO", "errorstats") for server in cluster.servers]


@pytest.mark.parametrize("reads", ["primaries", "backups"])
def test_a_library_with_the_present_map_is_never_redirected(request, cluster, name, reads):
    scatter_backups(cluster)
    library = request.getfixturevalue("library")
    before = re.findall(r"MOVED:\S+", " ".join(redirections(cluster)))
    assert library.run([["get", key] for key in KEYS * 4]) == KEYS * 4
    assert re.findall(r"MOVED:\S+", " ".join(redirections(cluster))) == before


@pytest.mark.parametrize("name, reads", [("ioredis", "primaries"), ("ruby-redis", "primaries")])
def test_a_pipeline_may_have_any_keys_of_one_server(request, cluster, name, reads):
    scatter_backups(cluster)
    library, by_owner = request.getfixturevalue("library"), {}
    for key in KEYS:
        by_owner.setdefault(cluster.tablet(slot_of(key))["owner"], []).append(key)
    for keys in by_owner.values():
        assert library.run([["pipeline", *keys]]) == [keys]


def test_lettuce_would_find_replicas_that_answer_for_every_slot(cluster):
    """Debian lacks Lettuce. It reads CLUSTER NODES, and passes over a replica at offset 0."""
    scatter_backups(cluster)
    nodes = [line.split() for line in cluster.connect("s1").call("CLUSTER", "NODES").splitlines()]
    primaries = {node[0]: node[8:] for node in nodes if node[8:]}
    assert len(primaries) == len(cluster.servers)
    for primary, ranges in primaries.items():
        keys = [key_in(int(slot)) for text in ranges for slot in text.split("-")]
        cluster.client().pipeline([("SET", key, key) for key in keys])
        replicas = [node for node in nodes if node[3] == primary]
        assert len(replicas) == 2
        for node_id, address, *_ in replicas:
            with Connection(int(re.search(r":(\d+)@", address)[1])) as replica:
                assert "master_repl_offset:1\r\n" in replica.call("INFO")
                assert f"{node_id} {address} myself,slave {primary}" in replica.call("CLUSTER", "NODES")
                replica.call("READONLY")
                assert replica.pipeline([("GET", key) for key in keys]) == keys


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_redis_py_outlives_the_owner_of_slot_0_once_mended(cluster):
    plain, mended = RedisPy(cluster["s1"].port), RedisPy(cluster["s1"].port, kind=MendedCluster)
    mended.run([["swap", key_in(0), "v"]])
    crash(cluster, cluster.tablet(0)["owner"])
    wait_until(lambda: mended.run([["get", key_in(0)]]) == ["v"], "the new owner to be found")
    # When this fails, the library has been fixed and the advice can go.
    assert "cannot pickle" in plain.run([["get", key_in(0)]])[0]["error"]


def test_the_node_example(cluster, node_modules, tmp_path):
    (tmp_path / "node_modules").symlink_to(node_modules)
    example = shutil.copy(EXAMPLES / "node/budget.mjs", tmp_path)
    assert output_of("node", example, "127.0.0.1", cluster["s1"].port) == EXAMPLE_OUTPUT
