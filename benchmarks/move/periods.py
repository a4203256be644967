"""Cuts a run of the generator into named periods."""

import dataclasses
import enum
import itertools
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from ..rig.recording import Recording, Span
from .gauges import Gauges, Interval, Reading


class Kind(enum.Enum):
    MOVE = enum.auto()
    # The coordinator is polled as in a move, but nothing moves.
    SHAM = enum.auto()
    # The reference.
    REST = enum.auto()
    # From a move's end until its source has freed the memory, and the clients have the new map.
    FREEING = enum.auto()
    # A drain or a rebalance is under way, but no tablet moves. It counts only towards the speed.
    LULL = enum.auto()
    # Rest on all the servers, where the reference is rest on all but one.
    REST_ON_ALL = enum.auto()
    UNMEASURED = enum.auto()


@dataclasses.dataclass
class Period:
    kind: Kind
    # The number of the whole move that was next to end.
    move: int
    span: Span
    gauges: Interval


class Periods:
    """Each period lasts until the next begins, so no request falls between two."""

    def __init__(self, tell_generator: Callable[[str], None], gauges: Gauges) -> None:
        self._tell, self._gauges = tell_generator, gauges
        # Reading the gauges takes milliseconds, which would dilute a short move.
        self._reader = ThreadPoolExecutor(1)
        self._begun: list[tuple[Kind, int, Future[Reading]]] = []
        self._began_at = self.seconds_moving = 0.0
        # Of each whole move.
        self.bytes_moved: list[int] = []
        self.ways: set[str] = set()

    def begin(self, kind: Kind) -> None:
        self._tell(f"event {kind.name}")
        now = time.monotonic()
        if self._begun and self._begun[-1][0] is Kind.MOVE:
            self.seconds_moving += now - self._began_at
        self._began_at = now
        self._begun.append((kind, len(self.bytes_moved), self._reader.submit(self._gauges.read)))

    def latest_rest(self) -> Interval | None:
        """Of those that have ended."""
        for (_, _, after), (kind, _, before) in itertools.pairwise(reversed(self._begun)):
            if kind is Kind.REST and after.done():
                return before.result(), after.result()
        return None

    def finish(self) -> None:
        self.begin(Kind.UNMEASURED)
        self._reader.shutdown()

    def cut(self, recording: Recording) -> list[Period]:
        # The recording's first period is the time before the first line.
        return [Period(kind, move, span, (before.result(), after.result()))
                for (kind, move, before), (_, _, after), span
                in zip(self._begun, self._begun[1:], recording.periods[1:])]
