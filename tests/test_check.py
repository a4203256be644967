"""`gimbal check` as an operator runs it. Its rules are tested in src/check."""

import os
import signal
import subprocess
import time

from harness import GIMBAL, run_gimbal, wait_until


def test_a_cluster_that_stops_taking_writes_fails_by_default(new_redis, tmp_path):
    address, redis = new_redis("--cluster-enabled", "yes", "--cluster-announce-ip", "127.0.0.1")
    redis.call("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
    wait_until(lambda: "cluster_state:ok" in redis.call("CLUSTER", "INFO"), "Redis to serve")
    history = tmp_path / "history"
    with subprocess.Popen([GIMBAL, "check", "--cluster", address, "--plain", "--seconds", "120", "--slots", "0-255",
                           "--rate", "1000", "--record", history, "--no-judge"]) as recorder:
        wait_until(lambda: redis.call("DBSIZE") > 0, "a write")
        redis.call("CONFIG", "SET", "min-replicas-to-write", 1)
        time.sleep(6)
        recorder.send_signal(signal.SIGINT)

    judged = run_gimbal("check", history)
    assert judged.returncode == 1 and "were unavailable" in judged.stdout, judged.stdout + judged.stderr
    assert "not judged" in run_gimbal("check", history, "--allow-outages").stdout


def test_a_temporary_recording_follows_no_link(new_redis, tmp_path):
    address, redis = new_redis("--cluster-enabled", "yes", "--cluster-announce-ip", "127.0.0.1")
    redis.call("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
    wait_until(lambda: "cluster_state:ok" in redis.call("CLUSTER", "INFO"), "Redis to serve")
    (tmp_path / "victim").write_text("kept")
    (tmp_path / "run.history").symlink_to(tmp_path / "victim")
    result = subprocess.run([GIMBAL, "check", "--cluster", address, "--plain", "--seconds", "0.1", "--slots", "0-3", "--prefix", "run"],
                            env={**os.environ, "TMPDIR": str(tmp_path)}, capture_output=True, text=True)
    assert result.stdout, result.stderr
    assert (tmp_path / "victim").read_bytes() == b"kept"
    assert not list(tmp_path.glob("gimbal-check-*"))


def test_a_prefix_that_would_end_a_hash_tag_is_bad_usage():
    result = run_gimbal("check", "--prefix", "{x}", "--cluster", "127.0.0.1:1")
    assert result.returncode == 2 and "--prefix: it goes inside hash tags" in result.stderr
