"""What a restore leaves behind if it fails."""

import signal
import subprocess

import pytest

from harness import GIMBAL, run_gimbal, wait_until
from test_disk import crash, start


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


def test_a_restore_fails_if_a_recovery_took_some_of_its_writes_back(new_cluster, tmp_path):
    cluster, file = new_cluster(servers=3, disks=False), tmp_path / "backup"
    client, seeds = cluster.client(), ("--servers", cluster["s1"].address)
    client.call("SET", "k", "x" * 100_000)
    assert run_gimbal("backup", file, *seeds).returncode == 0
    client.call("DEL", "k")

    # It rests for 10 s after its only write.
    with subprocess.Popen([GIMBAL, "restore", file, *seeds, "--max-rate", "10K"],
                          stderr=subprocess.PIPE, text=True) as running:
        wait_until(lambda: client.call("EXISTS", "k") == 1, "the write")
        running.send_signal(signal.SIGSTOP)
        try:
            # The reply to this one leaves after the restore's.
            assert client.call("SET", "{k}later", 1) == "OK"
            crash(cluster.servers)
            start(cluster.servers)
            cluster.wait_admitted()
            cluster.wait_for(
                lambda status: {t["state"] for t in status["tablets"]} == {"unavailable"},
                "the loss")
            cluster.admin("accept-loss", "0-16383")
            cluster.wait_settled()
        finally:
            running.send_signal(signal.SIGCONT)
        running.communicate()
    assert running.returncode == 1 or cluster.client().call("EXISTS", "k") == 1
