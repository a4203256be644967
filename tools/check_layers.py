"""Checks the rules of the architecture that a compiler does not; see docs/architecture.md."""

import math
import re
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]
LAYERS = re.search(r"foreach\(layer ([^)]*)\)", (ROOT / "CMakeLists.txt").read_text())[1].split()
LAYERS.append("sim")

# Inside these, each folder may use only those before it. "." is the files that are in none.
FOLDERS = {
    "store": ["paging", "memory", "record", "log", "index", "."],
    "io": [".", "loop", "net", "file", "peer", "etcd"],
    "sim": ["world", "runner", "cluster", "clients", "scenario", "cases", "stories", "."],
}

# The simulator runs these layers, so one seed must give one trace.
PURE_LAYERS = LAYERS[:LAYERS.index("io")]
IMPURE = re.compile(
    r"\b(steady_clock|system_clock|high_resolution_clock|clock_gettime|gettimeofday|absl::Now"
    r"|random_device|absl::BitGen|rand\(|sleep_for|getenv)"
    r"|#include <(sys/socket\.h|sys/epoll\.h|netinet/|netdb\.h|fstream|filesystem|spdlog/|boost/)")
NOT_SIMULATED = ("_test", "_testing", "_main", "_benchmark", "_fuzz", "pager", "page_size")

# So does the client, but for the files that give it real sockets.
CLIENT_WITH_IO = ("client/net/", "client/client.cc", "client/fake_shard.h")
INCLUDES_IO = re.compile(r'#include "(io|client/net)/')

LINES_MAX = 500


def rank(name):
    """A file may include only those of its rank or less. `name` is as in an #include."""
    layer, folder = (*name.parent.parts, ".")[:2]
    return LAYERS.index(layer), FOLDERS[layer].index(folder) if layer in FOLDERS else 0


def complaints(path, name):
    layer = name.parts[0]
    # A fuzzer lies at the top of its layer, and may use all of it.
    own_rank = (LAYERS.index(layer), math.inf) if path.stem.endswith("_fuzz") else rank(name)
    is_client_core = layer == "client" and not str(name).startswith(CLIENT_WITH_IO)
    must_be_pure = (layer in PURE_LAYERS or is_client_core) and not path.stem.endswith(NOT_SIMULATED)
    lines = path.read_text().splitlines()
    if len(lines) > LINES_MAX:
        yield LINES_MAX, f"longer than {LINES_MAX} lines; split it by subject"
    for number, line in enumerate(lines, 1):
        included = re.match(r'#include "((\w+)/.*)"', line)
        if included and included[2] in LAYERS and rank(Path(included[1])) > own_rank:
            yield number, f"{name.parent} may not use {included[1]}, which comes after it"
        if must_be_pure and (found := IMPURE.search(line.partition("//")[0]) or INCLUDES_IO.match(line)):
            yield number, f"'{found[0]}' is banned in {layer}: take a Clock, a seed or an Outbox"


def sources():
    for top, included_from in (ROOT / "src", ROOT / "src"), (ROOT / "sim", ROOT):
        for path in sorted(top.rglob("*")):
            if path.suffix in (".cc", ".h"):
                yield path, path.relative_to(included_from)


def main():
    problems = [f"{path.relative_to(ROOT)}:{number}: {text}"
                for path, name in sources() for number, text in complaints(path, name)]
    sys.exit("\n".join(problems) or 0)


if __name__ == "__main__":
    main()
