"""Libraries that take each primary of a scan from their present map."""

import re
import sys

from harness import SLOTS, load
from known.steps import PATIENT

from .test_libraries import HERE, NodeLibrary, node_modules  # noqa: F401
from .test_tools import output_of

TOTAL = 5000


def test_a_scan_fails_if_a_primary_leaves_meanwhile(request, new_cluster):
    request.getfixturevalue("node_modules")
    cluster = new_cluster(disks=False, **PATIENT)
    load(cluster.client(), (0, SLOTS - 1), TOTAL)
    library = NodeLibrary("node-redis", cluster["s1"].port, "primaries", "driver.mjs")
    request.addfinalizer(library.close)

    def scan(*change):
        """Returns the number of keys, or the error."""
        cursor, found = "0", set()
        while "error" not in (page := library.run([["scan", cursor]])[0]):
            cursor = page["cursor"]
            found.update(page["keys"])
            if cursor == "0":
                return len(found)
            if change and found:
                cluster.admin(*change)
                change = None
        return page["error"]

    assert scan("move", "16000", "--to", "s2") == TOTAL
    assert "scan again from 0" in str(scan("drain", "s5"))
    assert scan() == TOTAL


def test_any_connection_continues_a_scan(new_cluster):
    cluster = new_cluster(servers=3, disks=False, **PATIENT)
    load(cluster.client(), (0, SLOTS - 1), TOTAL)
    openings = ["ping", "PING", "info", "cluster slots", "CLIENT SETINFO LIB-NAME node-redis"]
    links = [cluster.connect("s1") for _ in openings]
    for link, opening in zip(links, openings):
        link.call(*opening.split())
    cursors = [link.call("SCAN", 0)[0] for link in links]
    assert all(0 < int(cursor) < 2**53 for cursor in cursors[:-1]), "a double must hold them"
    for link in links:
        assert all(isinstance(link.call("SCAN", cursor), list) for cursor in cursors)


def test_the_documented_clusterscan_lists_each_key_once(new_cluster):
    cluster = new_cluster(servers=3, disks=False, **PATIENT)
    load(cluster.client(), (0, SLOTS - 1), TOTAL)
    page = (HERE.parents[1] / "docs/clients.md").read_text()
    example = re.search(r"```python\n([^`]*CLUSTERSCAN[^`]*)```", page)[1]
    program = f"import redis\n{example.replace('7000', str(cluster['s1'].port))}print(len(keys))"
    assert int(output_of(sys.executable, "-c", program)) == TOTAL
