"""The client library as a user gets it: installed, and linked into the example bidder."""

import subprocess
from pathlib import Path

import pytest

from harness import GIMBAL
from harness.process import PATIENCE

EXAMPLE = Path(__file__).parents[1] / "examples/bidder"


@pytest.fixture
def bidder(tmp_path):
    prefix, build = tmp_path / "installed", tmp_path / "bidder"
    for arguments in (["--install", GIMBAL.parent, "--component", "client", "--prefix", prefix],
                      ["-S", EXAMPLE, "-B", build, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}"],
                      ["--build", build]):
        subprocess.run(["cmake", *arguments], check=True)
    return build / "bidder"


def test_the_example_builds_against_an_install_and_charges_its_winners(bidder, cluster):
    result = subprocess.run([bidder, cluster["s1"].address, "300"], capture_output=True, text=True,
                            timeout=PATIENCE)
    assert result.returncode == 0, result.stderr
    spent = cluster.client().pipeline([["GET", f"spent:bid:{campaign}"] for campaign in range(1000)])
    assert result.stdout.startswith("300 auctions") and any(spent)


def test_a_child_that_is_forked_during_a_lookup_reaches_the_cluster(cluster, tmp_path):
    prefix, program = tmp_path / "installed", tmp_path / "forks"
    subprocess.run(["cmake", "--install", GIMBAL.parent, "--component", "client", "--prefix", prefix],
                   check=True)
    subprocess.run(["c++", "-std=c++20", f"-I{prefix}/include", "-o", program,
                    Path(__file__).with_name("forks_in_a_lookup.cc"),
                    *prefix.rglob("libgimbal-client.a"), "-lssl", "-lcrypto"], check=True)
    subprocess.run([program, f"localhost:{cluster['s1'].port}"], check=True, timeout=PATIENCE)
