"""What is served after an operator has restored a salvage and a backup."""

import time

import pytest

from harness import key_in, members, pause_together, wait_until
from test_disk import crash, keep, put_back, recover, start, values, wait_on_disk, wait_unavailable
from test_disk import shut_down, write

FIELDS = 20_000


def transfer(cluster, *words):
    done = cluster.run(*words, "--servers", cluster[cluster.tablet(0)["owner"]].address)
    assert done.returncode == 0, done.stderr


def accept_the_loss_and_restore(cluster, *files):
    cluster.admin("accept-loss", "0-16383", "--salvage", cluster.folder / "salvage")
    cluster.wait_settled()
    paths, flags = [cluster.folder / file for file in files], ("--keep-newer", "--slots", "0-16383")
    alone = cluster.run("restore", cluster.folder / "salvage", *flags,
                        "--servers", cluster[cluster.tablet(0)["owner"]].address)
    assert alone.returncode == 1 and "--no-backup" in alone.stderr
    transfer(cluster, "restore", *paths, *flags)


def test_a_salvaged_piece_of_a_hash_does_not_keep_the_backups_fields_out(new_cluster):
    cluster, key = new_cluster(servers=6, disks=False), key_in(0)
    client, tablet = cluster.client(), cluster.tablet(0)
    assert set(client.pipeline([("HSET", key, i, "v" * 100) for i in range(FIELDS)])) == {1}
    transfer(cluster, "backup", cluster.folder / "backup")
    target = cluster.outsiders(tablet)[0]
    cluster.admin("move", "0", "--to", target, "--new-backups", "--ownership-first",
                  "--max-rate", "10K", "--no-wait")
    wait_until(lambda: cluster.tablet(0)["owner"] == target and cluster.tablet(0)["started"],
               "the handover")
    assert client.call("HSET", key, "later", "v") == client.call("HDEL", key, 7) == 1
    donors = [cluster[name] for name in members(tablet)]
    pause_together(donors)
    for donor in donors:
        donor.kill()
    cluster.wait_for(lambda status: {tablet["state"] for tablet in status["tablets"]}
                     == {"ok", "unavailable"} and status["tablets"][0]["state"] == "unavailable",
                     "the loss")
    accept_the_loss_and_restore(cluster, "salvage", "backup")
    fields = cluster.client(target).call("HLEN", key)
    assert fields == FIELDS
    assert cluster.client(target).call("HMGET", key, "later", 7, 8) == ["v", None, "v" * 100]


def test_the_salvage_of_an_old_disk_does_not_keep_a_later_backup_out(new_cluster):
    cluster = new_cluster(servers=3)
    write(cluster, "old-value")
    wait_on_disk(cluster, "old-value")
    crash(cluster.servers)
    keep(cluster, "s1", "old")
    start(cluster.servers)
    wait_unavailable(cluster)
    recover(cluster)
    write(cluster, "new-value")
    wait_on_disk(cluster, "new-value")
    transfer(cluster, "backup", cluster.folder / "backup")
    time.sleep(3)  # The void shrinks once the members have reported their disks.
    crash(cluster.servers)
    put_back(cluster, "s1", "old")
    put_back(cluster, "s2")
    put_back(cluster, "s3")
    start(cluster.servers)
    wait_unavailable(cluster)
    accept_the_loss_and_restore(cluster, "backup", "salvage")
    assert values(cluster) == {"new-value"}


def move_slowly(cluster):
    """Gives slot 0 to new members, and returns the old ones."""
    tablet = cluster.tablet(0)
    target = cluster.outsiders(tablet)[0]
    cluster.admin("move", "0", "--to", target, "--new-backups", "--ownership-first",
                  "--max-rate", "10K", "--no-wait")
    wait_until(lambda: cluster.tablet(0)["owner"] == target and cluster.tablet(0)["started"],
               "the handover")
    return [cluster[name] for name in members(tablet)]


def wait_for_the_loss_of_slot_0(cluster):
    cluster.wait_for(lambda status: {tablet["state"] for tablet in status["tablets"]}
                     == {"ok", "unavailable"} and status["tablets"][0]["state"] == "unavailable",
                     "the loss")


@pytest.mark.parametrize("has_backup", [True, False])
def test_a_renamed_hash_is_restored_whole_or_named(new_cluster, has_backup):
    cluster = new_cluster(servers=6, disks=False)
    client, (today, yesterday) = cluster.client(), (key_in(0, day) for day in (1, 2))
    for key in today, yesterday:
        assert set(client.pipeline([("HSET", key, i, key * 10) for i in range(FIELDS)])) == {1}
    transfer(cluster, "backup", cluster.folder / "backup")
    donors = move_slowly(cluster)
    assert client.call("RENAME", today, yesterday) == "OK"
    assert client.call("HSET", today, "new", 1) == 1
    crash(donors)
    wait_for_the_loss_of_slot_0(cluster)
    target = cluster.tablet(0)["owner"]
    if has_backup:
        accept_the_loss_and_restore(cluster, "salvage", "backup")
        assert cluster.client(target).call("HVALS", yesterday) == [today * 10] * FIELDS
        assert cluster.client(target).call("HLEN", today) == 1
    else:
        cluster.admin("accept-loss", "0-16383", "--salvage", cluster.folder / "salvage")
        cluster.wait_settled()
        done = cluster.run("restore", cluster.folder / "salvage", "--no-backup",
                           "--servers", cluster[target].address)
        assert done.returncode == 1 and f"'{yesterday}' is a collection of which" in done.stderr


def test_a_salvage_keeps_a_backups_older_keys_out_only_until_the_next_loss(new_cluster):
    cluster = new_cluster(servers=6)
    client, (ballast, kept, deleted, late) = cluster.client(), (key_in(0, i) for i in range(4))
    client.pipeline([("HSET", ballast, i, "v" * 100) for i in range(FIELDS)])
    assert client.call("MSET", kept, 1, deleted, 1) == "OK"
    transfer(cluster, "backup", cluster.folder / "backup")
    assert client.call("DEL", deleted) == 1
    shut_down(cluster)
    for server in cluster.servers:
        keep(cluster, server.name, "old")
    start(cluster.servers)
    cluster.wait_settled()
    wait_until(lambda: cluster.client().call("SET", late, "lost") == "OK", "service")
    donors = move_slowly(cluster)
    assert cluster.client().call("SET", late, 1) == "OK"
    crash(donors)
    for donor in donors:
        put_back(cluster, donor.name, "old")
    start(donors)
    cluster.wait_admitted()
    wait_for_the_loss_of_slot_0(cluster)
    accept_the_loss_and_restore(cluster, "salvage", "backup")
    assert cluster.client().call("MGET", kept, deleted, late) == ["1", None, "1"]

    crash(cluster.servers)
    for server in cluster.servers:
        put_back(cluster, server.name)
    start(cluster.servers)
    wait_unavailable(cluster)
    cluster.admin("accept-loss", "0-16383")
    cluster.wait_settled()
    transfer(cluster, "restore", cluster.folder / "salvage", cluster.folder / "backup",
             "--keep-newer", "--slots", "0")
    assert cluster.client().call("MGET", kept, late) == ["1", "1"]
