"""What the proxy runs behind a refusal, and what it says of a request that it has repeated."""

import pytest

from harness import encode, key_in, pause_together, wait_until
from harness.cluster import members

SCRIPTS_ERROR = "return redis.error_reply('LIMITED try later')"


def connect_to_proxy(cluster, *flags):
    proxy = cluster.connect(cluster.add_proxy(*flags).name)
    wait_until(lambda: proxy.call("SET", "k", "v") == "OK", "the proxy to connect")
    return proxy


@pytest.mark.parametrize("read", ["EXISTS", "TOUCH"])
def test_nothing_on_its_keys_runs_behind_a_read_that_was_refused_in_part(new_cluster, read):
    cluster = new_cluster(servers=9, disks=False)
    tablets = cluster.tablets(0, 16383)
    stalled, sound = next(
        (one, other)
        for one in tablets
        for other in tablets
        if not set(members(one)) & set(members(other))
    )
    late, key = (key_in(tablet["slots"][0]) for tablet in (stalled, sound))
    proxy = connect_to_proxy(cluster)
    paused = [cluster["c1"], *(cluster[name] for name in members(stalled))]
    pause_together(paused)
    refused, write = proxy.pipeline([(read, late, key), ("SET", key, 1)])
    assert refused.code == "TRYAGAIN" and "an earlier request on this key" in str(write)
    for process in reversed(paused):
        process.resume()
    wait_until(lambda: proxy.call(read, late, key) == 0, "the repeat of the read")
    wait_until(lambda: proxy.call("SET", key, 1) == "OK", "the repeat of the write")


def test_a_scripts_own_error_is_not_uncertain_after_a_crash(new_cluster):
    cluster = new_cluster(servers=5, disks=False)
    proxy = connect_to_proxy(cluster, "--timeout-ms", 30_000)
    owner = cluster[cluster.tablet(0)["owner"]]
    counted, untouched = key_in(0, "counted"), key_in(0, "untouched")
    assert proxy.call("SET", counted, 0) == "OK"
    pause_together([owner])
    # The reply to PING leaves in the turn that sends the others, or in an earlier one.
    proxy.socket.sendall(
        encode("PING")
        + encode("EVAL", f"redis.call('incr', KEYS[1]) {SCRIPTS_ERROR}", 1, counted)
        + encode("EVAL", SCRIPTS_ERROR, 1, untouched)
    )
    assert proxy.read() == "PONG"
    owner.kill()
    assert [proxy.read().code, proxy.read().code] == ["LIMITED"] * 2
    assert proxy.call("GET", counted) == "1"
