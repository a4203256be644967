"""Checks the rules of the architecture that a compiler does not; see docs/architecture.md."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]
LAYERS = re.search(r"foreach\(layer ([^)]*)\)", (ROOT / "CMakeLists.txt").read_text())[1].split()

# The simulator runs these layers, so one seed must give one trace.
PURE_LAYERS = LAYERS[:LAYERS.index("io")]
IMPURE = re.compile(
    r"\b(steady_clock|system_clock|high_resolution_clock|clock_gettime|gettimeofday|absl::Now"
    r"|random_device|absl::BitGen|rand\(|sleep_for|getenv)"
    r"|#include <(sys/socket\.h|sys/epoll\.h|netinet/|netdb\.h|fstream|filesystem|spdlog/|httplib\.h)")
NOT_SIMULATED = ("_test", "_testing", "_main", "_benchmark", "_fuzz", "pager", "page_size")

LINES_MAX = 500


def complaints(path):
    layer = path.relative_to(ROOT / "src").parts[0]
    allowed = LAYERS[:LAYERS.index(layer) + 1]
    must_be_pure = layer in PURE_LAYERS and not path.stem.endswith(NOT_SIMULATED)
    lines = path.read_text().splitlines()
    if len(lines) > LINES_MAX:
        yield LINES_MAX, f"longer than {LINES_MAX} lines; split it by subject"
    for number, line in enumerate(lines, 1):
        included = re.match(r'#include "(\w+)/', line)
        if included and included[1] in LAYERS + ["sim"] and included[1] not in allowed:
            yield number, f"{layer} may not use {included[1]}, which comes after it"
        if must_be_pure and (found := IMPURE.search(line.partition("//")[0])):
            yield number, f"'{found[0]}' is banned in {layer}: take a Clock, a seed or an Outbox"


def main():
    problems = [f"{path.relative_to(ROOT)}:{number}: {text}"
                for path in sorted((ROOT / "src").rglob("*")) if path.suffix in (".cc", ".h")
                for number, text in complaints(path)]
    sys.exit("\n".join(problems) or 0)


if __name__ == "__main__":
    main()
