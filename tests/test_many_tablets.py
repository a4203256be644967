"""A failover keeps its 2 s with as many tablets as the map may hold."""

import contextlib
import json
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import SLOTS, Client, key_in, wait_until

TABLETS_MAX = 6144


def split_until_the_map_is_full(cluster):
    """Hands single slots to a backup, which makes two more tablets each time and copies nothing."""
    def split(tablet):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for slot in range(tablet["slots"][0] + 1, tablet["slots"][1], 5):
            request = urllib.request.Request(
                f"http://{cluster['c1'].address}/v1/moves", headers={"Content-Type": "application/json"},
                data=json.dumps({"slots": [slot, slot], "to": tablet["backups"][0]}).encode())
            with contextlib.suppress(urllib.error.HTTPError):  # The last ones are refused.
                direct.open(request).close()

    tablets = cluster.status()["tablets"]
    with ThreadPoolExecutor(len(tablets)) as pool:
        list(pool.map(split, tablets))
    assert len(cluster.wait_settled()["tablets"]) > TABLETS_MAX - 2


@pytest.mark.cpus(8)
def test_two_crashes_in_the_largest_map_are_survived_within_2_s(new_cluster):
    cluster = new_cluster(disks=False)
    split_until_the_map_is_full(cluster)
    writes = [("SET", key_in(slot), "v") for slot in range(0, SLOTS, 50)]

    def all_slots_serve():
        with contextlib.suppress(OSError), contextlib.closing(Client(cluster["s1"].port)) as client:
            return set(client.pipeline(writes)) == {"OK"}

    assert all_slots_serve()
    crashed_at = time.monotonic()
    for name in ("s4", "s5"):
        cluster[name].kill()
    wait_until(all_slots_serve, "the failover")
    assert time.monotonic() - crashed_at < 2

    cluster.wait_settled()
    log = cluster["c1"].log()
    assert [name for name in ("s1", "s2", "s3", "s4", "s5") if f"server: {name} is down" in log] == ["s4", "s5"]
