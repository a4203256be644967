"""Metrics, probes, alerts and logs, as Prometheus and an operator meet them."""

import json
import re
import subprocess
import urllib.parse
from pathlib import Path

import pytest

from harness import Cluster, SecureCluster, load, wait_until
from harness.http import get

ROOT = Path(__file__).parents[2]
PROMETHEUS = ROOT / "packaging/prometheus"


def total(port, series):
    """The sum of the series that start so."""
    lines = get(port, "/metrics").text.splitlines()
    return sum(float(line.split()[-1]) for line in lines if re.match(re.escape(series) + "[ {]", line))


def promtool(*args, **options):
    result = subprocess.run(["promtool", *args], capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


def test_each_alert_fires_when_it_should_and_has_advice():
    rule_tests = Path(__file__).with_name("alerts_test.yml")
    promtool("test", "rules", rule_tests)
    for alert in re.findall(r"alert: (\w+)", (PROMETHEUS / "alerts.yml").read_text()):
        assert alert in rule_tests.read_text()
        assert f"### {alert}\n" in (ROOT / "docs/operations.md").read_text()


@pytest.mark.sanitized
def test_a_move_shows_in_the_metrics(cluster):
    tablet = cluster.tablet(0)
    target = cluster.outsiders(tablet)[0]
    at_source, at_target = cluster.http_port(tablet["owner"]), cluster.http_port(target)
    client = cluster.client()
    records = load(client, (0, 99), 5000)
    durations = "gimbal_request_duration_seconds_count"
    assert total(at_source, durations + '{path="replicated"}') + total(at_source, durations + '{path="held"}') == 5000

    cluster.admin("move", "0-99", "--to", target, "--max-rate", "1K", "--no-wait", "--ownership-first")
    client.pipeline([("GET", key) for key in list(records)[:500]])
    assert total(at_target, "gimbal_priority_keys_total") > 0
    assert total(at_target, durations + '{path="held"}') > 0
    assert total(at_target, "gimbal_slots_incomplete") > 0
    assert total(at_target, "gimbal_pacer_window_bytes") > 0
    assert total(cluster["c1"].port, "gimbal_moves_running") == 1
    assert total(cluster["c1"].port, 'gimbal_moves_by_way{way="ownership-first"}') == 1
    wait_until(lambda: total(cluster["c1"].port, 'gimbal_last_move_p99_seconds{period="during"}') > 0, "its p99")
    assert total(cluster["c1"].port, "gimbal_copies_missing") == 0
    wait_until(lambda: any(s["moving"] for s in cluster.http("/v1/latency")["seconds"]), "the move's mark")

    cluster.admin("move", "0-99", "--to", target, "--max-rate", "1G", "--ownership-first")
    assert total(at_target, "gimbal_filled_bytes_total") == sum(len(k) + len(v) for k, v in records.items())
    slices = "gimbal_background_slice_duration_seconds"
    assert total(at_target, slices + "_count") > 0
    wait_until(lambda: total(at_target, "gimbal_stalls_total") ==
               total(at_target, slices + "_count") - total(at_target, slices + '_bucket{le="0.0001"}'))
    assert re.search(r"gimbal_stalls:\d+\r\ngimbal_longest_slice_usec:\d+", cluster.connect(target).call("INFO"))

    pages = get(at_target, "/metrics").text, get(cluster["c1"].port, "/metrics").text
    for page in pages:
        promtool("check", "metrics", input=page)
    served = set(re.findall(r"# TYPE (\w+)", "".join(pages)))
    assert served == set(re.findall(r"^\| `((?:gimbal|process)_\w+)", (ROOT / "docs/metrics.md").read_text(), re.M))
    alerted_on = re.findall(r"gimbal_\w+", (PROMETHEUS / "alerts.yml").read_text())
    assert {re.sub("_(bucket|count)$", "", name) for name in alerted_on} <= served


def test_probes_tell_alive_from_ready(new_cluster):
    cluster = new_cluster(servers=3, coordinators=2)
    wait_until(lambda: sorted(get(c.port, "/readyz").text[:6] for c in cluster.coordinators) == ["active", "standi"])
    assert get(cluster.http_port("s1"), "/readyz").status == 200

    cluster["etcd1"].kill()
    wait_until(lambda: all(get(c.port, "/readyz").status == 503 for c in cluster.coordinators))
    assert get(cluster["c1"].port, "/healthz").status == 200

    for coordinator in cluster.coordinators:
        coordinator.kill()
    newcomer = cluster.http_port(cluster.add_server().name)
    wait_until(lambda: get(newcomer, "/readyz") == (503, "not a live member of a cluster\n"))
    assert get(newcomer, "/healthz").status == 200


@pytest.mark.parametrize("kind", [Cluster, SecureCluster])
def test_prometheus_finds_the_servers_and_sees_one_lost(new_cluster, kind):
    cluster = new_cluster(servers=3, kind=kind)
    example = (PROMETHEUS / "prometheus.yml").read_text()
    if kind is SecureCluster:
        example = re.sub("(?m)^( +)#: ", r"\1", example).replace("http://", "https://")
        example = example.replace("/etc/prometheus/gimbal", str(cluster.secrets.folder))
    config = cluster.folder / "prometheus.yml"
    config.write_text(example.replace("127.0.0.1:7400", cluster.at).replace("15s", "500ms")
                      .replace("alerts.yml", str(PROMETHEUS / "alerts.yml")))
    prometheus = cluster.add_watcher("prometheus", f"--config.file={config}",
                                     f"--storage.tsdb.path={cluster.folder / 'tsdb'}")

    def query(expression):
        answer = get(prometheus.port, "/api/v1/query?query=" + urllib.parse.quote(expression))
        return answer.status == 200 and json.loads(answer.text)["data"]["result"]

    wait_until(lambda: query('count(gimbal_memory_used_bytes{server=~"s."}) == 3'), "every server")
    cluster["s3"].kill()
    wait_until(lambda: query('ALERTS{alertname="GimbalServerDown", server="s3"}'), "the alert")
    assert query("gimbal_copies_missing_max == 1") and query("gimbal_cluster_healthy == 0")


def test_the_redis_exporter_reads_a_shard(new_cluster):
    cluster = new_cluster(servers=3)
    load(cluster.client(), (0, 0), 7)
    owner = cluster[cluster.tablet(0)["owner"]]
    exporter = cluster.add_watcher("prometheus-redis-exporter", f"--redis.addr=redis://{owner.address}")
    wait_until(lambda: total(exporter.port, "redis_up") == 1, "the exporter")
    assert total(exporter.port, 'redis_db_keys{db="db0"}') == 7
    assert total(exporter.port, "redis_memory_used_bytes") > 0
    assert "level=error" not in exporter.log()


def test_the_logs_tell_the_story_of_a_failover(new_cluster):
    cluster = new_cluster(servers=4)
    tablet = cluster.tablet(0)
    lost, slots = tablet["owner"], "slots {}-{}".format(*tablet["slots"])
    cluster[lost].kill()
    cluster.wait_for(lambda status: status["healthy"] and status["tablets"][0]["owner"] != lost, "the repair")

    def tells(name, *steps):
        wait_until(lambda: re.search("(?s:.*)".join(steps), cluster[name].log()), f"{name} to log {steps}")

    tells("c1", f"{lost} is down: .+", "three complete copies again")
    tells("c1", f"{slots} go from {lost}.* to .*: .+")
    tells(cluster.tablet(0)["owner"], f"{lost} at .* is down")
    tells(cluster.tablet(0)["owner"], rf"{slots} epoch \d+ proposed: .* donors {lost}", f"{slots} .* settled")

    for server in cluster.servers:
        server.kill()
    cluster.add_server()
    tells("c1", r"\d+ tablets are unavailable")
