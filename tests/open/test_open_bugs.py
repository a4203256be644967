"""One expected failure for each script of an open bug."""

import pytest

from harness.known import known_issue, promise

from .script import NO_VERDICT, NOT_RUN, SHOWN, scripts


def case(script):
    marks = [known_issue("docs/known-issues.md", strict=script.always_shows)]
    if script.heavy:
        marks.append(pytest.mark.exhaustive)
    return pytest.param(script, id=script.name, marks=marks)


@pytest.mark.parametrize("script", map(case, scripts()))
def test_open_bug(script, namespaces, record_property):
    outcome, seen, output = script.run()
    print(output)
    record_property("open bug", (outcome, script.name, seen))
    if outcome in (NO_VERDICT, NOT_RUN):
        pytest.skip(f"{outcome}: {seen}")
    promise(outcome != SHOWN, seen)
