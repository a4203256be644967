"""What a restore leaves behind if it fails."""

import subprocess

import pytest

from harness import GIMBAL, run_gimbal, wait_until


def fill_most_of_the_memory(client, key):
    """Memory that was freed may take a moment to be usable."""
    for batch in range(2000):
        fields = [word for i in range(50) for word in (f"f{batch}-{i}", "x" * 200)]
        wait_until(lambda: client.call("HSET", key, *fields) == 50, "room for a write")


@pytest.mark.parametrize("existing", [None, "kept"])
def test_half_of_a_collection_keeps_no_memory_and_replaces_no_key(new_cluster, tmp_path, existing):
    cluster, file = new_cluster(servers=3, memory="32M", disks=False), tmp_path / "backup"
    client, seeds = cluster.client(), ("--servers", cluster["s1"].address)
    fill_most_of_the_memory(client, "h")
    assert run_gimbal("backup", file, *seeds).returncode == 0
    client.call(*(("SET", "h", existing) if existing else ("DEL", "h")))

    command = [GIMBAL, "restore", file, *seeds, "--max-rate", "2M"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as running:
        # It has stored the first 8 MiB, and takes 4 s for the next.
        assert "%" in running.stderr.readline()
        file.write_bytes(b"")
        assert "it has changed" in running.communicate()[1]
    assert client.call("GET", "h") == existing
    fill_most_of_the_memory(client, "other")
