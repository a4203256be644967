"""Draws a case as SVG: the p99s as time goes, and a band for each move."""

import math
from collections.abc import Sequence

from ..rig.recording import Recording, Tally
from ..rig.svg import document, text
from .periods import Kind, Period
from .verdict import BOUND

WIDTH, LEFT, RIGHT, TOP, BOTTOM = 900, 50, 890, 40, 220
STEP_SECONDS = 0.2
# Of the p99 at rest. Anything higher is drawn at the top.
RATIO_MAX = 3
CURVES = {"moving": ("the moving slots", "#d95f02"), "auctions": ("whole auctions", "#1b6ca8")}


def _y(ratio: float) -> float:
    return BOTTOM - (BOTTOM - TOP) * min(ratio / RATIO_MAX, 1)


def draw(title: str, periods: Sequence[Period], recording: Recording) -> str:
    start, end = periods[0].span.start, periods[-1].span.end

    def x(moment: float) -> float:
        return LEFT + (RIGHT - LEFT) * (moment - start) / (end - start)

    parts = [text(LEFT, 22, title), text(RIGHT, BOTTOM + 16, f"{end - start:.0f} s", "end"),
             text(LEFT, BOTTOM + 16, "p99 over that at rest; moves are shaded", colour="#666")]
    for span in (period.span for period in periods if period.kind is Kind.MOVE):
        parts.append(f'<path d="M{x(span.start):.0f} {TOP}H{x(span.end):.0f}V{BOTTOM}'
                     f'H{x(span.start):.0f}" fill="#fde9c9"/>')
    for tick in (0, 1, BOUND, 2, RATIO_MAX):
        style = 'stroke="#c00" stroke-dasharray="4"' if tick == BOUND else 'stroke="#ccc"'
        parts += [f'<path d="M{LEFT} {_y(tick):.0f}H{RIGHT}" {style}/>',
                  text(LEFT - 6, _y(tick) + 4, f"{tick:g}x", "end")]

    rest = Tally(period.span.tally for period in periods if period.kind is Kind.REST)
    moments = (start + STEP_SECONDS * at for at in range(int((end - start) / STEP_SECONDS)))
    steps = {moment + STEP_SECONDS / 2: Tally(recording.between(moment, moment + STEP_SECONDS))
             for moment in moments}
    for at, (series, (name, colour)) in enumerate(CURVES.items()):
        ratios = {moment: tally.p99_us(series) / rest.p99_us(series)
                  for moment, tally in steps.items()}
        points = " ".join(f"{x(moment):.0f},{_y(ratio):.0f}" for moment, ratio in ratios.items()
                          if not math.isnan(ratio))
        parts += [f'<polyline points="{points}" fill="none" stroke="{colour}"/>',
                  text(RIGHT - 120 * at, 22, name, "end", colour)]
    return document(WIDTH, BOTTOM + 26, parts)
