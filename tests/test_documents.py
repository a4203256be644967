"""Every link in the documents leads somewhere, in the source tree and in an installed copy."""

import re
import subprocess
from pathlib import Path

from harness import GIMBAL

ROOT = Path(__file__).parents[1]


def prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.M | re.S)


def anchors(page):
    """The anchors that GitHub gives to the page's headings."""
    found = set()
    for heading in re.findall(r"^#+ (.*)", prose(page), re.M):
        text = re.sub(r"\[(.*?)\]\(.*?\)", r"\1", heading)
        name = first = re.sub(r"[^\w\- ]", "", text.strip().lower()).replace(" ", "-")
        repeats = 0
        while name in found:
            repeats += 1
            name = f"{first}-{repeats}"
        found.add(name)
    return found


def links(page):
    """Yields the text, the file and the anchor of each link that is not to another site."""
    for link in re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        if not re.match(r"\w+:", link):
            path, _, anchor = link.partition("#")
            yield link, (page.parent / path).resolve() if path else page, anchor


def pages(root):
    nested = (page for folder in ("docs", "journal", "examples", "packaging") for page in (root / folder).rglob("*.md"))
    return [*root.glob("*.md"), *(page for page in nested if "node_modules" not in page.parts)]


def broken_links(root):
    root = root.resolve()
    return [f"{page.relative_to(root)}: {link}" for page in pages(root) for link, target, anchor in links(page)
            if not target.exists() or not target.is_relative_to(root) or (anchor and anchor not in anchors(target))]


def test_a_missing_file_or_anchor_and_a_link_out_of_the_folder_are_found(tmp_path):
    (tmp_path / "outside.md").write_text("")
    root = tmp_path / "root"
    root.mkdir()
    (root / "a.md").write_text("# A `b`, c\n```\n# Code\n```\n"
                               "[1](#a-b-c) [2](a.md#code) [3](b.md) [4](../outside.md) [5](https://example.com)\n")
    assert broken_links(root) == ["a.md: a.md#code", "a.md: b.md", "a.md: ../outside.md"]


def test_links_lead_somewhere_in_the_source_tree():
    assert broken_links(ROOT) == []


def test_links_lead_somewhere_in_an_installed_copy(tmp_path):
    subprocess.run(["cmake", "--install", GIMBAL.parent, "--prefix", tmp_path, "--component", "program"],
                   check=True, stdout=subprocess.DEVNULL)
    installed = tmp_path / "share/doc/gimbal"
    assert len(pages(installed)) == len(pages(ROOT))
    assert broken_links(installed) == []


def test_each_index_lists_every_page_of_its_folder():
    for folder in (ROOT / "docs", ROOT / "journal"):
        index = folder / "README.md"
        listed = {target.name for _, target, _ in links(index) if target.parent == folder.resolve()}
        assert {page.name for page in folder.glob("*.md")} - listed == {"README.md"}
