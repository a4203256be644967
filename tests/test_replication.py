"""A write is acknowledged only once three servers have it, and any of them can be read."""

import pytest

from harness import Error, Traffic, assert_holds, key_in, load, wait_until

KEY = key_in(0)


def test_every_record_has_three_identical_copies(cluster):
    records = load(cluster.client(), (0, 16383), 20_000)
    with Traffic(cluster.client(), records) as traffic:
        traffic.let_run(50)
    cluster.assert_copies_identical()
    live = sum(value is not None for value in records.values())
    cluster.wait_for(lambda s: sum(server["records"] for server in s["servers"]) == 3 * live, "counts")


@pytest.mark.parametrize("backup", [0, 1])
def test_no_acknowledgement_while_a_backup_is_stopped_and_not_replaced(new_cluster, backup):
    cluster = new_cluster()
    tablet = cluster.tablet(0)
    owner, stopped = cluster.connect(tablet["owner"]), cluster[tablet["backups"][backup]]
    assert owner.call("SET", KEY, "before") == "OK"
    cluster["c1"].kill()  # Nobody is left to replace it.
    stopped.pause()

    for value in ("first", "second"):
        reply = owner.call("SET", KEY, value)
        assert isinstance(reply, Error) and reply.code in ("UNCERTAIN", "TRYAGAIN"), reply

    stopped.resume()
    wait_until(lambda: owner.call("SET", KEY, "after") == "OK", "writes to resume")


def test_backups_answer_reads_only_after_readonly_and_never_stale(new_cluster):
    cluster = new_cluster()
    tablet = cluster.tablet(0)
    owner, backups = cluster.connect(tablet["owner"]), [cluster.connect(b) for b in tablet["backups"]]
    for backup in backups:
        assert backup.call("GET", KEY) == f"MOVED 0 {cluster[tablet['owner']].address}"
        assert backup.call("READONLY") == "OK"
        assert backup.call("SET", KEY, "x").code == "MOVED"
    for count in range(1, 500):
        assert owner.call("INCR", KEY) == count
        assert backups[count % 2].call("GET", KEY) == str(count)


def test_serving_needs_no_coordinator_and_no_etcd(cluster):
    records = load(cluster.client(), (0, 16383), 2000)
    with Traffic(cluster.client(), records) as traffic:
        cluster["c1"].kill()
        cluster["etcd1"].kill()
        assert cluster.gimbal("status").returncode == 1
        traffic.let_run()
    cluster["etcd1"].start()
    cluster["c1"].start()
    cluster.assert_copies_identical()


@pytest.mark.sanitized
def test_a_killed_server_is_replaced_and_rejoins_under_its_name(cluster):
    records = load(cluster.client(), (0, 16383), 5000)
    cluster["s2"].kill()
    wait_until(lambda: cluster.server_status("s2")["state"] == "down", "s2 to be missed")
    cluster.assert_copies_identical()
    assert_holds(cluster.client(), records)
    wait_until(lambda: "s2 at %s is down" % cluster["s2"].address in cluster["s1"].log(), "the log")

    cluster["s2"].start()
    wait_until(lambda: cluster.server_status("s2")["state"] == "up", "s2 to rejoin")
    cluster.admin("move", "0-999", "--to", "s2")
    assert_holds(cluster.client(), records)


def test_expired_keys_go_without_being_read(cluster):
    writes = [("SET", f"key{i}", "v" * 1000, "PX", 1500) for i in range(5000)]
    assert set(cluster.client().pipeline(writes)) == {"OK"}
    cluster.client().call("SET", "lasting", "v")
    cluster.wait_for(lambda s: sum(server["records"] for server in s["servers"]) == 3, "expiry")
