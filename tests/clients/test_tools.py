"""Unmodified redis-cli, redis-benchmark and redis-py."""

import subprocess
import sys
from pathlib import Path

from redis.cluster import RedisCluster

from harness.process import PATIENCE

EXAMPLES = Path(__file__).parents[2] / "examples"
EXAMPLE_OUTPUT = "spent 40\nspent 40\nrefused\nleft: 20\n"


def output_of(*command, **options):
    result = subprocess.run([str(word) for word in command], text=True, timeout=2 * PATIENCE,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, **options)
    assert result.returncode == 0, result.stdout
    return result.stdout


def test_redis_cli(cluster):
    port = cluster["s1"].port
    script = "".join(f"set key{i} value{i}\nget key{i}\n" for i in range(20))
    for protocol in ("-2", "-3"):
        lines = output_of("redis-cli", "-c", protocol, "-p", port, input=script).splitlines()
        assert any(line.startswith("-> Redirected") for line in lines)
        assert [line for line in lines if line.startswith("value")] == [f"value{i}" for i in range(20)]

    for primary_or_backup in (port, port + cluster.threads):
        report = output_of("redis-cli", "--cluster", "check", f"127.0.0.1:{primary_or_backup}")
        for line in ("20 keys in 5 masters", "All nodes agree", "All 16384 slots covered"):
            assert line in report


def test_redis_benchmark(cluster):
    report = output_of("redis-benchmark", "--cluster", "-p", cluster["s1"].port, "-q", "-n", 4000,
                       "-P", 4, "-r", 1000, "-t", "ping,set,get,incr,hset,mset")
    assert "Cluster has 5 master nodes" in report and report.count("requests per second") == 7
    assert "error" not in report.lower() and "warning" not in report.lower()


def test_redis_py(cluster):
    with RedisCluster("127.0.0.1", cluster["s1"].port, decode_responses=True) as redis:
        assert len(redis.get_primaries()) == 5
        pipeline = redis.pipeline()
        for i in range(300):
            pipeline.hset(f"user:{i}", mapping={"age": i, "city": "Oslo"}).expire(f"user:{i}", 600)
        assert pipeline.execute() == [2, True] * 300
        assert redis.hmget("user:7", "age", "height") == ["7", None]
        for nodes in ("primaries", "all"):
            assert sorted(redis.scan_iter("user:*", target_nodes=nodes)) == sorted(f"user:{i}" for i in range(300))
            assert redis.dbsize(target_nodes=nodes) == 300

    with RedisCluster("127.0.0.1", cluster["s1"].port, read_from_replicas=True) as redis:
        for i in range(1, 100):
            assert redis.incr("n") == int(redis.get("n")) == i


def test_the_python_example(cluster):
    output = output_of(sys.executable, EXAMPLES / "python/budget.py", "127.0.0.1", cluster["s1"].port)
    assert output == EXAMPLE_OUTPUT
