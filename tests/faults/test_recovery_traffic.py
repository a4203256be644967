"""A recovery from sound disks sends only what differs between them."""

from harness import Ballast, pause_together, wait_until

RECORDS, VALUE_BYTES = 10_000, 10_000


def bytes_sent(cluster):
    lines = [line for name in cluster.server_names
             for line in cluster[name].host.run("cat", "/proc/net/dev").stdout.splitlines()]
    return sum(int(line.split(":")[1].split()[8]) for line in lines if "eth0" in line)


def test_a_recovery_after_a_crash_under_load_sends_under_a_twentieth_of_the_data(new_cluster):
    cluster = new_cluster(servers=3, coordinators=1, etcd=1)
    ballast = Ballast(cluster, (0, 16383), RECORDS, VALUE_BYTES)
    cluster.wait_saved()
    for turn in range(10):
        # The disks end at different moments, with deletions between them.
        keys = [f"churn:{i}" for i in range(2000)]
        cluster.call_all([("SET", key, turn) for key in keys] + [("DEL", key) for key in keys[::2]])
    pause_together(cluster.servers)
    cluster.faults.kill(*cluster.server_names)
    cluster.faults.restart(*cluster.server_names)
    cluster.wait_for(lambda status: all(t["state"] == "unavailable" for t in status["tablets"]),
                     "the loss")

    before = bytes_sent(cluster)
    wait_until(lambda: cluster.gimbal("recover").returncode == 0, "the recovery")
    cluster.wait_healthy()
    sent = bytes_sent(cluster) - before
    print(f"the servers sent {sent} bytes, of {RECORDS * VALUE_BYTES} held")
    assert sent < RECORDS * VALUE_BYTES / 20
    ballast.assert_intact()
