"""picture.py NAME=SUMMARY.json...: draws each run's first move, one above the other, as SVG.

The summaries are from `./dev bench move`. All panels have the same axes.
"""

import json
import math
import sys
from pathlib import Path

WIDTH, LEFT, RIGHT = 880, 64, 864
PANEL_HEIGHT, PLOT_HEIGHT, TITLE_HEIGHT = 160, 100, 32
DECADES = ["100 µs", "1 ms", "10 ms"]
# Shown after the move. The next one starts later than this.
TAIL_SECONDS = 3


def text(x, y, words, anchor="start", weight="normal"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" font-weight="{weight}">{words}</text>'


def box(x, y, width, height, colour):
    return f'<rect x="{x:.0f}" y="{y:.0f}" width="{width:.0f}" height="{height:.0f}" fill="{colour}"/>'


def first_move(summary):
    """When it began and ended."""
    event = summary["events"][0]
    return event["at_seconds"], event["at_seconds"] + event["seconds"]


def panel(name, summary, top, length):
    bottom = top + TITLE_HEIGHT + PLOT_HEIGHT

    def x(seconds):
        return LEFT + (RIGHT - LEFT) * seconds / length

    def y(microseconds):
        """What failed is drawn at the top."""
        decades = math.log10(max(microseconds, 100) / 100) if microseconds is not None else math.inf
        return bottom - PLOT_HEIGHT * min(decades / (len(DECADES) - 1), 1)

    began, ended = first_move(summary)
    yield text(LEFT, top + 22, f"{name}: the move takes {ended - began:.1f} s", weight="bold")
    yield text(RIGHT, top + 22, "p99 of the moving slots; shaded: the move", "end")
    yield box(x(began), bottom - PLOT_HEIGHT, x(ended) - x(began), PLOT_HEIGHT, "#fde9c9")
    for decade, label in enumerate(DECADES):
        yield box(LEFT, y(100 * 10**decade), RIGHT - LEFT, 1, "#ddd")
        yield text(LEFT - 8, y(100 * 10**decade) + 4, label, "end")
    for seconds in range(0, int(length), 5 * math.ceil(length / 60)):
        yield text(x(seconds), bottom + 18, f"{seconds} s", "middle")
    window = summary["timeline"]["window_seconds"]
    shown = summary["timeline"]["moving"][:int((ended + TAIL_SECONDS) / window)]
    points = " ".join(f"{x((at + 0.5) * window):.0f},{y(p99):.0f}" for at, p99 in enumerate(shown))
    yield f'<polyline fill="none" stroke="#0077bb" stroke-width="2" points="{points}"/>'


def main(*arguments):
    runs = {name: json.loads(Path(path).read_text())
            for name, path in (argument.split("=") for argument in arguments)}
    length = max(first_move(summary)[1] for summary in runs.values()) + TAIL_SECONDS
    height = PANEL_HEIGHT * len(runs)
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" '
          'font-family="sans-serif" font-size="13" fill="#333">')
    print(box(0, 0, WIDTH, height, "white"))
    for index, (name, summary) in enumerate(runs.items()):
        print(*panel(name, summary, index * PANEL_HEIGHT, length), sep="\n")
    print("</svg>")


if __name__ == "__main__":
    main(*sys.argv[1:])
