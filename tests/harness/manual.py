"""Reads the manual, whose examples the tests run."""

from pathlib import Path


def section(page, title):
    """The text under that second-level heading of docs/`page`, with its subsections."""
    text = (Path(__file__).parents[2] / "docs" / page).read_text()
    return text.split(f"\n## {title}\n")[1].split("\n## ")[0]
