"""A benchmark's results are dicts from a measure's name to its value, one for each case."""

import math


def show(value):
    if isinstance(value, tuple):
        return " / ".join(map(show, value))
    if not isinstance(value, float):
        return str(value)
    if math.isnan(value):
        return "-"
    if math.isinf(value):
        return "failed"
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def render(cases):
    """One line for each measure, one column for each case."""
    measures = list(dict.fromkeys(name for case in cases for name in case))
    columns = [measures] + [[show(case.get(name, "")) for name in measures] for case in cases]
    widths = [max(map(len, column)) for column in columns]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in zip(*columns))
