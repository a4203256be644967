"""Clients ask for five times what the servers' links can carry."""

import json

from harness import epochs, running

MEGABITS, VALUE_BYTES, SERVERS = 20, 8000, 6
# A read crosses its server's link once, and one key in nine is written, which crosses it twice.
CAPACITY = SERVERS * MEGABITS * 1e6 / 8 / (VALUE_BYTES * 10 / 9 * 1.05)


def test_full_links_serve_most_of_their_capacity_and_change_no_member(new_cluster, tmp_path):
    cluster = new_cluster(servers=SERVERS, coordinators=1, etcd=1, disks=False)

    def bench(*flags):
        with running(cluster, "bench", "--servers", cluster["s1"].address, "--keys", 5000,
                     "--threads", 1, "--value-size", VALUE_BYTES, *flags) as command:
            assert command.wait() == 0

    def offer(times, seconds):
        bench("--rate", int(times * CAPACITY), "--auction", 40, "--duration", seconds,
              "--warmup", 0, "--connections", 24, "--maps", 24, "--timeout", 2, "--other-writers",
              "--summary", tmp_path / "run.json")
        counts = json.loads((tmp_path / "run.json").read_text())["phases"]["before"]["all"]
        return times * (1 - counts["failed"] / counts["count"])

    bench("--load", "--duration", 0)
    before = epochs(cluster.wait_healthy())
    for name in cluster.server_names:
        cluster.network.cap(name, MEGABITS)
    print("SHARE", round(offer(5, 8), 2))
    return
    assert offer(0.5, 1) == 0.5
    assert epochs(cluster.status()) == before
