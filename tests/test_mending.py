"""The documented steps that find and mend copies that differ, as they are written."""

import ctypes
import os
import re
import struct
import subprocess
from pathlib import Path

from harness import GIMBAL, key_in, members, wait_until

PAGE = (Path(__file__).parent.parent / "docs" / "operations.md").read_text()
FIND, MEND = re.findall(r"```sh\n(.*?)```", PAGE.partition("## Finding and mending")[2], re.S)[:2]
FRAME_HEAD = struct.Struct("<4sIIQ")


def replace_in_frames(path, old, new):
    """Leaves the file sound, so that its server loads a wrong copy."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    xxh3.restype = ctypes.c_uint64
    data, at = bytearray(path.read_bytes().replace(old, new)), 0
    while data[at:at + 4] == b"GMLG":
        kind, number, size, _ = FRAME_HEAD.unpack_from(data, at)
        payload = bytes(data[at + FRAME_HEAD.size:at + FRAME_HEAD.size + size])
        FRAME_HEAD.pack_into(data, at, kind, number, size, xxh3(payload, size, number))
        at += FRAME_HEAD.size + size
    path.write_bytes(data)


def follow(steps, cluster, code=0, **variables):
    addresses = [server.address for server in cluster.servers]
    variables.update(PATH=f"{Path(GIMBAL).resolve().parent}:{os.environ['PATH']}",
                     GIMBAL_AT=cluster.at, SERVERS=" ".join(addresses))
    result = subprocess.run(["sh", "-c", steps], cwd=cluster.folder, env=os.environ | variables,
                            capture_output=True, text=True, timeout=300)
    assert result.returncode == code, result.stderr
    return result.stdout


def test_a_copy_that_differs_is_found_and_mended(new_cluster):
    cluster = new_cluster(servers=4)
    stored = {key_in(7, "changed"): "value-now", key_in(7, "a key-now"): "v", key_in(8): "v"}
    assert cluster.client().pipeline([("SET", *pair) for pair in stored.items()]) == ["OK"] * 3
    cluster.assert_copies_identical()
    assert follow(FIND, cluster) == ""
    tablet = cluster.tablet(7)
    cluster.admin("shutdown")
    for server in cluster.servers:
        server.wait()
    for path in (cluster.folder / tablet["owner"]).glob("*/*.log"):
        replace_in_frames(path, b"-now", b"-old")
    for server in cluster.servers:
        server.start()
    cluster.wait_admitted()
    cluster.wait_settled()
    wait_until(lambda: follow(FIND, cluster) == "7\n", "the slot to be found")

    now = cluster.tablet(7)
    names = set(members(now))
    right = min(names & set(tablet["backups"]))
    follow(MEND, cluster, SLOT="7", RIGHT=right, OTHERS=" ".join(names - {right}),
           SEED=cluster[cluster.outsiders(now)[0]].address)
    cluster.assert_copies_identical()
    assert follow(FIND, cluster) == ""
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
