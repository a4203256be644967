"""Commands that are refused needlessly."""

import pytest

from harness import known_issue, load, promise, wait_until

from .steps import PATIENT, errors


@known_issue("journal/bugs/bug-a-move-shows-sweeps-other-errors-than-moved.md")
@pytest.mark.parametrize("command", ["DBSIZE", "FLUSHALL"])
def test_a_move_without_faults_shows_a_sweep_no_error(new_cluster, command):
    cluster = new_cluster(**PATIENT)
    records = load(cluster.client(), (10, 10), 10_000)
    target = cluster.outsiders(cluster.tablet(10))[0]
    cluster.admin("move", "10", "--to", target, "--max-rate", "10K", "--no-wait", "--ownership-first")
    connection = cluster.connect(target)
    wait_until(lambda: connection.call("EXISTS", next(iter(records))) == 1, "the handover")
    promise(not errors([reply := connection.call(command)]), reply)


@known_issue("journal/bugs/bug-a-deletion-under-the-callers-name-needs-room.md")
def test_a_full_cluster_deletes_under_the_callers_own_name(new_cluster):
    client = new_cluster(servers=3, memory="32M", **PATIENT).client()
    keys = [f"{{k}}{i}" for i in range(50_000)]
    client.pipeline([("SET", key, 1) for key in keys])
    for size in (100_000, 100):
        count = 0
        while client.call("SET", f"{{k}}ballast{size}.{count}", "v" * size) == "OK":
            count += 1
    replies = client.pipeline([("DELV", key, "ONCE", 1, i) for i, key in enumerate(keys)])
    promise(not errors(replies), errors(replies)[:1])
