#!/usr/bin/python3
"""Rewrites the table of bugs at the end of journal/bugs/README.md from the heads of the files journal/bugs/bug-*.md."""

import re
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal" / "bugs"
HEADER = "| row | bug | state | what the fix cost |\n|---|---|---|---|\n"


def entry(path):
    text = path.read_text()
    head = dict(re.findall(r"^- (Row|State|Cost): (.*)", text, flags=re.M))
    row = re.match(r"([LWSHP])(\d+)", head["Row"])
    order = (head["State"].startswith(("fixed", "refuted")), ("LWSHP".index(row[1]), int(row[2])) if row else (5, 0), path.name)
    title = text.partition("\n")[0].removeprefix("# ")
    return order, f"| {head['Row'] if row else ''} | [{title}]({path.name}) | {head['State']} | {head['Cost']} |\n"


index = JOURNAL / "README.md"
lines = (line for _, line in sorted(map(entry, JOURNAL.glob("bug-*.md"))))
index.write_text(index.read_text().partition(HEADER)[0] + HEADER + "".join(lines))
