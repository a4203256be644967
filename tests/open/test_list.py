"""The known issues agree with the tests."""

import ast
import re

from .script import FOLDER, NEEDS, ROOT, scripts

ISSUES = (ROOT / "docs/known-issues.md").read_text()


def test_the_known_issues_link_to_exactly_the_scripts_that_there_are():
    linked = set(re.findall(r"\(\.\./tests/open/scripts/(\w+)\.py\)", ISSUES))
    assert linked == {script.name for script in scripts()}


def test_every_script_has_what_it_names():
    """A script that cannot even start gives no verdict, which fails nothing else."""
    for path in FOLDER.glob("*.py"):
        source = path.read_text()
        ast.parse(source, path.name)
        rigs = [f"{rig}.py" for rig in re.findall(r"^(?:from|import) (rig\w*)", source, re.M)]
        for name in rigs + re.findall(r'["/](\w+\.(?:cjs|rb|cc))"', source):
            assert (FOLDER / name).exists(), f"{path.name} needs {name}"
    assert {need for script in scripts() for need in script.needs} <= set(NEEDS)
