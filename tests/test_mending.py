"""The documented steps that find and mend copies that differ, as they are written."""

import json
import os
import re
import subprocess
from pathlib import Path

from harness import GIMBAL, key_in, members, repeating
from harness.wrong_copies import spoil_copies

PAGE = (Path(__file__).parent.parent / "docs" / "operations.md").read_text()
MEND = re.findall(r"```sh\n(.*?)```", PAGE.partition("## Finding and mending")[2], re.S)[0]


def follow(steps, cluster, code=0, **variables):
    variables.update(PATH=f"{Path(GIMBAL).resolve().parent}:{os.environ['PATH']}",
                     GIMBAL_AT=cluster.at)
    result = subprocess.run(["sh", "-c", steps], cwd=cluster.folder, env=os.environ | variables,
                            capture_output=True, text=True, timeout=300)
    assert result.returncode == code, result.stderr
    return result.stdout


def differing(cluster):
    result = cluster.gimbal("compare", "--json")
    found = json.loads(result.stdout)["differing"]
    assert result.returncode == (1 if found else 0), result.stderr
    return found


def test_a_copy_that_differs_is_found_and_mended(new_cluster):
    cluster = new_cluster(servers=4)
    stored = {key_in(7, "changed"): "value-now", key_in(7, "a key-now"): "v", key_in(8): "v"}
    assert cluster.client().pipeline([("SET", *pair) for pair in stored.items()]) == ["OK"] * 3
    cluster.assert_copies_identical()
    assert differing(cluster) == []
    tablet = cluster.tablet(7)
    spoil_copies(cluster, tablet["owner"], b"-now", b"-old")
    [found] = differing(cluster)
    assert (found["slot"], found["keys"], found["key"]) == (7, 3, key_in(7, "changed"))

    now = cluster.tablet(7)
    names = set(members(now))
    right = min(names & set(tablet["backups"]))
    follow(MEND, cluster, SLOT="7", RIGHT=right, OTHERS=" ".join(names - {right}),
           SEED=cluster[cluster.outsiders(now)[0]].address)
    cluster.assert_copies_identical()
    assert differing(cluster) == []
    reads = [("GET", key) for key in [*stored, key_in(7, "a key-old")]]
    assert cluster.client().pipeline(reads) == [*stored.values(), None]


def test_mending_goes_on_after_it_stopped_with_the_slot_empty(new_cluster):
    cluster = new_cluster(servers=4)
    assert cluster.client().call("SET", key_in(7), "v") == "OK"
    right, *others = members(cluster.tablet(7))
    variables = dict(SLOT="7", RIGHT=right, OTHERS=" ".join(others), SEED=cluster[right].address)
    failing_restore = 'gimbal() { test $1 != restore && command gimbal "$@"; }\n'
    follow(failing_restore + MEND, cluster, code=1, **variables)
    assert cluster.client().call("GET", key_in(7)) is None
    follow(MEND, cluster, **variables)
    assert cluster.client().call("GET", key_in(7)) == "v"

    # The backup of a mending that has ended is not used again.
    assert cluster.client().call("SET", key_in(7), "later") == "OK"
    follow(MEND, cluster, **variables)
    assert cluster.client().call("GET", key_in(7)) == "later"


def test_writes_and_expiry_neither_make_nor_hide_a_difference(new_cluster):
    cluster = new_cluster(servers=4, threads=2)
    # Enough that no digest of these slots is taken between two writes.
    slots = (7, 9000)
    ballast = [("SET", key_in(slot, f"ballast{i}"), "v") for slot in slots for i in range(30000)]
    assert set(cluster.client().pipeline([*ballast, ("SET", key_in(7), "value-now")])) == {"OK"}
    spoil_copies(cluster, cluster.tablet(7)["backups"][0], b"-now", b"-old")

    def writer(slot):
        client = cluster.client()
        return lambda: client.pipeline([command for i in range(20) for command in (
            ("INCR", key_in(slot, f"count{i}")), ("SET", key_in(slot, f"brief{i}"), "v", "PX", 1),
            ("SET", key_in(slot, f"gone{i}"), "v"), ("DEL", key_in(slot, f"gone{i}")))])

    with repeating(*map(writer, slots)):
        assert [(one["slot"], one["keys"], one["key"]) for one in differing(cluster)] == [
            (7, 1, key_in(7))]
