"""Compares two clusters that take turns on the same CPUs, so that the machine's moods affect both."""

import statistics


def in_turns(rounds, measure, cases):
    """For each case, measure(case, round) of every round. Each goes first in every other round."""
    figures = {case: [] for case in cases}
    for turn in range(rounds):
        for case in reversed(cases) if turn % 2 else cases:
            figures[case].append(measure(case, turn))
    return figures


def spread(figures):
    return statistics.median(figures), min(figures), max(figures)


def compare(name, figures, pick=lambda figure: figure):
    """Two lines of a table: the two cases' medians, and the second over the first, round by round."""
    first, second = (list(map(pick, each)) for each in figures.values())
    return {f"{name}: {' / '.join(figures)}": (statistics.median(first), statistics.median(second)),
            f"{name}, ratio: median / least / most": spread([b / a for a, b in zip(first, second)])}
