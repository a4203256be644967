"""Draws the p99 of each second, for one event after another."""

import math

from ..picture import box, document, text

WIDTH, LEFT, RIGHT = 880, 64, 864
PANEL_HEIGHT, PLOT_HEIGHT, TITLE_HEIGHT = 160, 100, 32
DECADES = ["1 ms", "10 ms", "100 ms", "1 s"]
COLOURS = {"stock": "#cc3311", "gimbal": "#0077bb"}


def _panel(name, periods, kinds, top):
    bottom, (first, end) = top + TITLE_HEIGHT + PLOT_HEIGHT, periods.whole

    def x(second):
        return LEFT + (RIGHT - LEFT) * (second - first) / (end - first)

    def y(milliseconds):
        """What failed is drawn at the top."""
        return bottom - PLOT_HEIGHT * min(math.log10(max(milliseconds, 1)) / (len(DECADES) - 1), 1)

    began = periods.before[1]
    yield text(LEFT, top + 22, f"{name}: {periods.seconds:.0f} s", weight="bold")
    yield text(RIGHT, top + 22, "p99 of each second: " + ", ".join(f'<tspan fill="{COLOURS[kind]}">{kind}</tspan>' for kind in kinds), "end")
    yield box(x(began), bottom - PLOT_HEIGHT, x(periods.during[1]) - x(began), PLOT_HEIGHT, "#fde9c9")
    for decade, label in enumerate(DECADES):
        yield box(LEFT, y(10**decade), RIGHT - LEFT, 1, "#ddd")
        yield text(LEFT - 8, y(10**decade) + 4, label, "end")
    for seconds in range(0, end - first, 10 * math.ceil((end - first) / 120)):
        yield text(x(first + seconds), bottom + 18, f"{seconds} s", "middle")
    for kind, seconds in kinds.items():
        points = " ".join(f"{x(at + 0.5):.0f},{y(seconds[at].p99_ms()):.0f}" for at in range(first, end) if seconds[at].count())
        yield f'<polyline fill="none" stroke="{COLOURS[kind]}" stroke-width="1.5" points="{points}"/>'


def draw(events):
    """Each event is its name, its periods, and the tally of each second for each kind of client."""
    height = PANEL_HEIGHT * len(events)
    panels = [part for index, event in enumerate(events) for part in _panel(*event, index * PANEL_HEIGHT)]
    return document(WIDTH, height, panels)
