"""A server's witness proves its death, and nothing else."""

import signal
import time
from pathlib import Path

import pytest

from harness import Cluster, SecureCluster, key_in, members, wait_until

SEEN = "its witness has seen it die"
# Without a witness no failover can be this quick, since a lease lasts for 400 ms.
PROMPT = 0.25


def has_ended(pid):
    try:
        return ") Z " in Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return True


def coordinators_log(cluster):
    return "".join(coordinator.log() for coordinator in cluster.coordinators)


@pytest.mark.parametrize("kind", [Cluster, SecureCluster])
def test_a_killed_owner_is_replaced_before_its_leases_run_out(new_cluster, kind):
    cluster = new_cluster(kind=kind, servers=4, etcd=1)
    tablet, key = cluster.tablet(0), key_in(0)
    first, *backups = (cluster.connect(name) for name in members(tablet))
    for member in (first, *backups) if kind is SecureCluster else ():
        assert member.call("AUTH", Path(cluster.secrets["password"]).read_text().strip()) == "OK"
    assert first.call("SET", key, "old") == "OK"
    owner = cluster[tablet["owner"]]
    [witness] = owner.children()
    began = time.monotonic()
    owner.signal(signal.SIGKILL, spares_the_witness=True)
    while "old" not in [backup.call("GETSET", key, "new") for backup in backups]:
        assert time.monotonic() - began < PROMPT
    print(f"served after {(time.monotonic() - began) * 1000:.1f} ms")
    assert time.monotonic() - began < PROMPT
    wait_until(lambda: SEEN in coordinators_log(cluster) and has_ended(witness), "its end")


def test_a_pause_and_a_stop_are_no_deaths(new_cluster):
    cluster = new_cluster(kind=Cluster, servers=5, etcd=1)
    [witness] = cluster["s1"].children()
    cluster["s1"].pause()
    wait_until(lambda: "s1 is down" in coordinators_log(cluster), "the verdict")
    cluster["s1"].resume()
    wait_until(lambda: "s1 has returned" in coordinators_log(cluster), "its return")
    assert cluster["s1"].kill(signal.SIGTERM) == 0
    wait_until(lambda: has_ended(witness), "the witness to end")
    assert SEEN not in coordinators_log(cluster)
