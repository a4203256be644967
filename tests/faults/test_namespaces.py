"""A CI run cannot pass by skipping the fault tests."""

import os
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize("ci, outcome", [("", "skipped"), ("true", "error")])
def test_without_namespaces_fault_tests_skip_by_hand_and_fail_in_ci(tmp_path, ci, outcome):
    unshare = tmp_path / "unshare"
    unshare.write_text("#!/bin/sh\necho Operation not permitted >&2\nexit 1\n")
    unshare.chmod(0o755)
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-q", Path(__file__).with_name("test_catch_up.py")],
        env={**os.environ, "CI": ci, "PATH": f"{tmp_path}:{os.environ['PATH']}"}, capture_output=True, text=True)
    assert outcome in result.stdout.splitlines()[-1]
    assert (result.returncode != 0) == bool(ci)
