"""The page's pictures."""

import math

from ..move.cells import Cell
from ..picture import box, document, dot, text
from . import goals

WIDTH = 880
MET, MISSED, SHAM, GRID, SHADE = "#0077bb", "#cc3311", "#888", "#ddd", "#fde9c9"

TIMELINE_LEFT, TIMELINE_RIGHT = 64, 864
PANEL_HEIGHT, PLOT_HEIGHT, TITLE_HEIGHT = 190, 130, 32
DECADES = ["100 µs", "1 ms", "10 ms", "100 ms", "1 s"]

ROW_HEIGHT, HEADER_HEIGHT = 20, 52
# The left and right edges of the two scales, and the values that are marked on each.
RATIO_SCALE = (330, 590, (0.25, 0.5, 1, 2, 4, 8))
SPEED_SCALE = (640, 860, (0.02, 0.05, 0.1, 0.25, 0.5, 1))


def _logarithmic(value, least, most):
    """From 0 to 1. What lies outside is drawn at the edge."""
    return math.log(min(max(value, least), most) / least) / math.log(most / least)


def _timeline_panel(result, top, length):
    bottom = top + TITLE_HEIGHT + PLOT_HEIGHT

    def x(seconds):
        return TIMELINE_LEFT + (TIMELINE_RIGHT - TIMELINE_LEFT) * seconds / length

    def y(microseconds):
        return bottom - PLOT_HEIGHT * _logarithmic(microseconds, 100, 10 ** (len(DECADES) + 1))

    began, seconds = result.began_s[0], result.seconds[0]
    yield text(TIMELINE_LEFT, top + 22, f"{result.name.title()} moves {result.mb[0]:.0f} MB in {seconds:.1f} s", weight="bold")
    yield text(TIMELINE_RIGHT, top + 22,
               f"p99 of the moving slots at {result.kilokeys_s[0] * 1000:,.0f} keys a second; the move is shaded", "end")
    yield box(x(began), bottom - PLOT_HEIGHT, x(began + seconds) - x(began), PLOT_HEIGHT, SHADE)
    if result.stolen:
        yield text(TIMELINE_RIGHT, bottom - PLOT_HEIGHT + 16, "measured while the host was taking CPU time", "end")
    for decade, label in enumerate(DECADES):
        yield box(TIMELINE_LEFT, y(100 * 10**decade), TIMELINE_RIGHT - TIMELINE_LEFT, 1, GRID)
        yield text(TIMELINE_LEFT - 8, y(100 * 10**decade) + 4, label, "end")
    for at in range(0, int(length), 5 * math.ceil(length / 60)):
        yield text(x(at), bottom + 18, f"{at} s", "middle")
    points = " ".join(f"{x((at + 0.5) * result.window_s[0]):.0f},{y(10 * tens):.0f}" for at, tens in enumerate(result.timeline))
    yield f'<polyline fill="none" stroke="{MET}" stroke-width="2" points="{points}"/>'


def timelines(results):
    """One move of each system, one above the other, on the same axes."""
    length = max(len(result.timeline) * result.window_s[0] for result in results)
    return document(WIDTH, PANEL_HEIGHT * len(results), [
        part for index, result in enumerate(results) for part in _timeline_panel(result, index * PANEL_HEIGHT, length)])


def _x(scale, value):
    left, right, marks = scale
    return left + (right - left) * _logarithmic(value, marks[0], marks[-1])


def _cell_row(result, y):
    cell = Cell.parse(result.name)
    yield text(8, y + 4, result.label.replace("`", ""))
    yield dot(_x(RATIO_SCALE, result.sham[0]), y, SHAM, "white")
    for scale, figure, value, goal in [
            (RATIO_SCALE, "ratios", max(result.ratios), cell.bound),
            (SPEED_SCALE, "speed", result.mb_s[0] / result.machine.stream_mb_s[0], goals.speed_goal(cell)[1])]:
        if any(verdict.figure == figure for verdict in result.verdicts):
            yield box(_x(scale, goal) - 1, y - ROW_HEIGHT / 2, 2, ROW_HEIGHT, "#333")
        yield dot(_x(scale, value), y, MISSED if figure in result.missed else MET)


def cells(results):
    """A row for each cell, with its highest pooled ratio and its speed."""
    parts = [text(RATIO_SCALE[0], 18, "p99 over the reference", weight="bold"),
             text(SPEED_SCALE[0], 18, "speed over a bare stream", weight="bold"),
             text(8, 18, "A bar is the goal, and a red dot misses it."), text(8, 36, "A ring is the sham moves.")]
    for scale in (RATIO_SCALE, SPEED_SCALE):
        for mark in scale[2]:
            parts += [text(_x(scale, mark), 40, mark, "middle"),
                      box(_x(scale, mark), HEADER_HEIGHT - 6, 1, ROW_HEIGHT * len(results) + 6, GRID)]
    for index, result in enumerate(results):
        parts += _cell_row(result, HEADER_HEIGHT + ROW_HEIGHT * (index + 0.5))
    return document(WIDTH, HEADER_HEIGHT + ROW_HEIGHT * len(results) + 8, parts)
