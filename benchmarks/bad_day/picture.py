"""Draws the day as SVG: late auctions above, their p99 below, and a band for each event."""

import dataclasses
import math
from collections.abc import Callable, Iterator

from ..rig.recording import Tally
from .events import Interval

WIDTH, LEFT, RIGHT = 1000, 70, 985
TOP, PANEL_HEIGHT, GAP = 70, 150, 36
BOTTOM = TOP + 2 * PANEL_HEIGHT + GAP
COLOURS = {"stock": "#d95f02", "gimbal": "#1b6ca8", "plain": "#1b9e77"}


@dataclasses.dataclass
class Panel:
    """Its scale is logarithmic. Values beyond the ticks are drawn at the edge."""

    title: str
    figure: Callable[[Tally], float]
    ticks: list[float]
    unit: str
    goal: float
    top: int

    def y(self, value: float) -> float:
        low, high = self.ticks[0], self.ticks[-1]
        share = math.log(min(max(value, low), high) / low) / math.log(high / low)
        return self.top + PANEL_HEIGHT * (1 - share)


PANELS = [
    Panel("auctions over 10 ms", lambda tally: tally.late_percent,
          [0.01, 0.1, 1, 10, 100], "%", 0.1, TOP),
    Panel("p99 of auctions", lambda tally: tally.p99_us("auctions") / 1e3,
          [0.1, 1, 10, 100, 1000], " ms", 10, TOP + PANEL_HEIGHT + GAP),
]


def _text(x: float, y: float, words: str, anchor: str = "start", colour: str = "#222") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def _bands(timetable: list[Interval]) -> Iterator[str]:
    start, end = timetable[0].start, timetable[-1].end
    for number, when in enumerate(timetable):
        left, right = (LEFT + (RIGHT - LEFT) * (moment - start) / (end - start)
                       for moment in (when.start, when.end))
        yield (f'<rect x="{left:.1f}" y="{TOP - 36}" width="{right - left:.1f}" '
               f'height="{BOTTOM - TOP + 36}" fill="{"#eee" if number % 2 else "#fafafa"}"/>')
        yield _text((left + right) / 2, TOP - 22, when.name, "middle")
        yield _text(left, BOTTOM + 16, f"{when.start - start:.0f} s", "middle")


def _panel(panel: Panel, windows: dict[str, list[Tally]]) -> Iterator[str]:
    yield _text(LEFT + 4, panel.top - 5, panel.title, colour="#666")
    for tick in panel.ticks:
        style = 'stroke="#c00" stroke-dasharray="4"' if tick == panel.goal else 'stroke="#ccc"'
        yield f'<path d="M{LEFT} {panel.y(tick):.0f}H{RIGHT}" {style}/>'
        yield _text(LEFT - 6, panel.y(tick) + 4, f"{tick:g}{panel.unit}", "end")
    for kind, tallies in windows.items():
        step = (RIGHT - LEFT) / len(tallies)
        points = " ".join(f"{LEFT + step * (at + 0.5):.0f},{panel.y(value):.0f}"
                          for at, value in enumerate(map(panel.figure, tallies))
                          if not math.isnan(value))
        yield f'<polyline points="{points}" fill="none" stroke="{COLOURS[kind]}"/>'


def draw(title: str, timetable: list[Interval], windows: dict[str, list[Tally]]) -> str:
    legend = (_text(RIGHT - 100 * at, 18, f"{kind} clients", "end", COLOURS[kind])
              for at, kind in enumerate(windows))
    return "\n".join([
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {BOTTOM + 26}" '
        'font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>', _text(LEFT, 18, title), *legend,
        *_bands(timetable), *(part for panel in PANELS for part in _panel(panel, windows)),
        "</svg>\n"])
