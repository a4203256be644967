"""The table of safe settings in docs/clients.md: with its setting, no script shows its bug."""

import pytest

from .script import NO_VERDICT, NOT_RUN, NOT_SHOWN, ROOT, scripts

WITH_A_SETTING = [script for script in scripts() if script.safe_setting]


def test_the_table_has_a_row_for_each_setting_that_is_tested():
    page = (ROOT / "docs/clients.md").read_text()
    section = page.split("\n## Safe settings\n")[1].split("\n## ")[0]
    advice = [row.split("|")[-2] for row in section.splitlines() if row.startswith("| ")][1:]
    assert len(advice) == len(WITH_A_SETTING)
    for script in WITH_A_SETTING:
        assert any(script.safe_setting in cell for cell in advice), script.name


@pytest.mark.parametrize("script", WITH_A_SETTING, ids=lambda script: script.name)
def test_the_setting_is_safe(script, namespaces):
    outcome, seen, output = script.run(SAFE="1")
    if outcome in (NO_VERDICT, NOT_RUN):
        pytest.skip(f"{outcome}: {seen}")
    assert outcome == NOT_SHOWN, output
