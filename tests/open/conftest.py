from .script import OUTCOMES, SHOWN

collect_ignore = ["scripts"]


def pytest_terminal_summary(terminalreporter):
    """Names each script that did not show its bug, or with -v every script."""
    results = sorted((*result, report.duration)
                     for reports in terminalreporter.stats.values() for report in reports
                     if getattr(report, "when", None) == "call"
                     for key, result in report.user_properties if key == "open bug")
    if not results:
        return
    terminalreporter.section("open bugs")
    for outcome, name, seen, seconds in results:
        if outcome != SHOWN or terminalreporter.verbosity > 0:
            terminalreporter.line(f"{outcome}: {name} ({seconds:.0f} s): {seen[:200]}")
    outcomes = [result[0] for result in results]
    terminalreporter.line(", ".join(f"{outcomes.count(each)} {each}" for each in OUTCOMES))
