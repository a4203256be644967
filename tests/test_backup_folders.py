"""A backup of many files."""

import json

from test_transfer import (
    assert_collections_filled,
    assert_filled,
    despite_a_move_and_a_crash,
    fill,
    fill_collections,
    transfer,
)


def test_a_backup_in_parts_goes_into_another_cluster_despite_faults(new_cluster, tmp_path):
    source, target, folder = (
        new_cluster(servers=4, disks=False),
        new_cluster(servers=5, disks=False),
        tmp_path / "backup",
    )
    count = fill(source.client().pipeline) + fill_collections(source.client().pipeline)
    pace = ("--max-rate", "4M")
    assert (
        despite_a_move_and_a_crash(source, "backup", folder, "--parts", "3", pace=pace)["records"]
        == count
    )
    assert despite_a_move_and_a_crash(target, "restore", folder, pace=pace)["records"] == count
    assert_filled(target)
    assert_collections_filled(target)


def test_a_folder_restores_nothing_unless_every_part_is_there_and_sound(new_cluster, tmp_path):
    cluster, folder, keys = (
        new_cluster(servers=3, disks=False),
        tmp_path / "backup",
        list(map(str, range(100))),
    )
    client = cluster.client()
    client.pipeline([("SET", key, key) for key in keys])
    for part in "12":
        assert (
            transfer(cluster, "backup", folder, "--parts", "2", "--only-part", part).returncode == 0
        )
    for flags in (["2"], ["2", "--only-part", "1"], ["3", "--only-part", "3"]):
        assert (
            "has a backup already" in transfer(cluster, "backup", folder, "--parts", *flags).stderr
        )
    client.pipeline([("DEL", key) for key in keys])

    last = folder / "part-2-of-2.gimbal"
    sound = last.read_bytes()
    for harm in (last.unlink, lambda: last.write_bytes(sound[:-1])):
        harm()
        result = transfer(cluster, "restore", folder)
        assert result.returncode == 1 and str(last) in result.stderr
    assert set(client.pipeline([("GET", key) for key in keys])) == {None}
    last.write_bytes(sound)
    assert json.loads(transfer(cluster, "restore", folder).stdout)["records"] == len(keys)
    assert client.pipeline([("GET", key) for key in keys]) == keys
