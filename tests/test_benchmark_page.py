"""The benchmark page is generated from result lines, and the program marks what misses its goal."""

import os
import subprocess
import sys
import xml.etree.ElementTree
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
MACHINE = "machine|abc1234|2027-01-05|A processor|32|2000|1|0"
GOOD = dict(name="relief50/auction", rate=1500, moves=20, ways="40O", ratios="1.1,1.3,1,1.2", before=1.3, sham=1,
            within="20,20", stretch="1.4,1.9", sham_stretch="1.2,1.5", stretches="20,20", freeing=1, late="0,0.01",
            auctions=1000, mb=555, speed="600,500", p50="200,210", p99="900,990", moving="900,1170", servers="12,13",
            generator=8, lag=100, stolen=0, failed=0)


def render(folder, *flags):
    subprocess.run([sys.executable, "-m", "benchmarks", "page", "--render-only", "--docs", folder, "--out", folder, *flags],
                   check=True, cwd=ROOT, env={**os.environ, "PYTHONPATH": str(ROOT / "tests")})
    for picture in folder.glob("images/*.svg"):
        xml.etree.ElementTree.parse(picture)
    return (folder / "benchmarks.md").read_text()


def goals_missed(folder, line):
    (folder / "auctions-stock.txt").write_text(f"{MACHINE}\n{line}\n")
    return [row for row in render(folder, "--results", folder).splitlines() if "**missed in 1 of 1**" in row]


@pytest.mark.parametrize("changes, goal", [
    ({}, None),
    ({"ratios": "1.1,1.3,1,1.51"}, "A stock client's pooled p99"),
    ({"ratios": "1.1,inf,1,1.2"}, "A stock client's pooled p99"),
    ({"name": "relief50/auction/gimbal/ownership-first"}, "With Gimbal's client"),
    ({"within": "18,20"}, None),
    ({"within": "17,20"}, "Nine single moves"),
    ({"within": "17,17"}, None),
    ({"stretch": "2.1,3"}, "The worst stretch"),
    ({"freeing": 1.6}, "frees its memory"),
    ({"late": "0.05,0.16"}, "more auctions"),
    ({"speed": "499"}, "a quarter of a bare stream"),
    ({"name": "loaded/auction", "speed": "499"}, None),
    ({"p99": "3001,990"}, "at most 3 ms"),
    ({"ways": "20O20C"}, "end as ownership first"),
    ({"failed": 1}, "no failed request"),
])
def test_a_cell_misses_exactly_the_goal_that_it_breaks(tmp_path, changes, goal):
    missed = goals_missed(tmp_path, "|".join(map(str, ["move", *(GOOD | changes).values()])))
    assert [goal in row for row in missed] == ([True] if goal else [])


def test_a_cell_that_did_not_finish_is_a_miss(tmp_path):
    missed, = goals_missed(tmp_path, "failed|relief50/auction|a move failed")
    assert "runs to its end" in missed


def test_the_page_in_the_repository_is_what_its_results_generate(tmp_path):
    assert render(tmp_path) == (ROOT / "docs/benchmarks.md").read_text()
