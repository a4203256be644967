"""What moves in each kind of case. A mover's step() is what is interleaved with shams and rest."""

import time
from typing import Protocol

from harness import COPIES, SLOTS

from ..rig.api import Api, finish_command, poll_until
from ..rig.workloads import WORKLOADS
from .cases import Case
from .periods import Kind, Periods

# At 2 GB each has 31 MB, about what a slot holds among 3 billion records.
MOVING_SLOTS = 64


class Mover(Protocol):
    # For the generator: where the keys are, and which slots move.
    key_flags: list[object]

    @property
    def is_between_moves(self) -> bool:
        """No move is half done."""

    def prepare(self) -> None:
        """Called before the records are loaded."""

    def step(self, periods: Periods) -> None:
        ...

    def put_back(self) -> None:
        """Called after the last step, for a cluster that goes on running."""


def make_mover(case: Case, api: Api, staying_mb: int, freeing_seconds: float) -> Mover:
    if case.kind in ("drain", "grow"):
        return Resizer(case, api, freeing_seconds)
    return (WaveShuttle if case.kind == "long" else Shuttle)(case, api, staying_mb, freeing_seconds)


def _record_count(case: Case, megabytes: float) -> int:
    records = WORKLOADS[case.workload].records
    return max(1, round(megabytes * 1e6 * records.count / records.bytes))


def _members(tablet: dict) -> list[str]:
    return [tablet["owner"], *tablet["backups"]]


class Shuttle:
    """Moves some slots back and forth between two equal servers, neither of which keeps a copy.

    Their owner has 1.5 times the requests of another server, so the cluster is as busy after a move
    as before it.
    """

    def __init__(self, case: Case, api: Api, staying_mb: int, freeing_seconds: float) -> None:
        self._case, self._api, self._freeing_seconds = case, api, freeing_seconds
        self._source, *others = (server["name"] for server in api.servers())
        self._first_owner = self._source
        width = MOVING_SLOTS // case.ranges
        owned = [tablet for tablet in api.tablets() if tablet["owner"] == self._source]
        starts = {name: [start for tablet in owned if name not in _members(tablet) for start
                         in range(tablet["slots"][0], tablet["slots"][1] - width + 2, width)]
                  for name in others}
        self._target = max(others, key=lambda name: len(starts[name]))
        free = starts[self._target]
        if len(free) < case.ranges:
            raise SystemExit(f"every server has a copy of {self._source}'s slots: use more servers")
        # Far apart, so that they are likely to be on different shards.
        chosen = free[::max(1, (len(free) - 1) // max(1, case.ranges - 1))][:case.ranges]
        self._ranges = [(start, start + width - 1) for start in chosen]
        self._ids: list[int] = []

        staying, share = _record_count(case, staying_mb), 2 * (len(others) + 1) * case.ranges
        self.key_flags: list[object] = ["--range", f"0-16383,keys={staying},share={share}"]
        # The first range has keys in these slots too.
        wanted = _record_count(case, case.mb / case.ranges)
        keys = max(wanted - staying * width // SLOTS, (wanted + 1) // 2)
        for first, last in self._ranges:
            self.key_flags += ["--range", f"{first}-{last},keys={keys}"]
            self.key_flags += ["--moving", f"{first}-{last}"]

    @property
    def is_between_moves(self) -> bool:
        return not self._ids

    def prepare(self) -> None:
        """There and back while empty, so that the slots are on the shards that moves choose."""
        for _ in range(2):
            self._move_unmeasured()

    def put_back(self) -> None:
        if self._source != self._first_owner:
            self._move_unmeasured()

    def _move_unmeasured(self) -> None:
        self._start()
        poll_until(self._has_arrived, "a move")
        self._turn_around()

    def step(self, periods: Periods) -> None:
        periods.begin(Kind.MOVE)
        self._start()
        poll_until(self._has_arrived, "a move")
        self._finish(periods)

    def _start(self, **fields: object) -> None:
        fields = {"to": self._target, **self._case.move_fields, **fields}
        self._ids = [self._api.call("moves", {"slots": slots, **fields})["id"]
                     for slots in self._ranges]

    def _moves(self) -> list[dict]:
        moves = [self._api.call(f"moves/{number}") for number in self._ids]
        for move in moves:
            if move["state"] not in ("running", "done"):
                raise SystemExit(f"a move was {move['state']}: {move.get('why')}")
        return moves

    def _has_arrived(self) -> bool:
        self._moves()
        return all(tablet["owner"] == self._target and tablet["state"] == "ok"
                   for tablet in self._api.tablets(self._ranges))

    def _finish(self, periods: Periods) -> None:
        periods.begin(Kind.FREEING)
        time.sleep(self._freeing_seconds)
        periods.ways.update(move.get("way", "") for move in self._moves())
        # A move counts the bytes of every member that fills.
        periods.bytes_moved.append(self._turn_around() // (COPIES if self._case.new_backups else 1))

    def _turn_around(self) -> int:
        """Returns the bytes that the moves copied, once the source has freed them."""
        poll_until(lambda: all(move["state"] == "done" for move in self._moves()), "the freeing")
        copied = sum(move["bytes"] for move in self._moves())
        self._source, self._target, self._ids = self._target, self._source, []
        return copied


class WaveShuttle(Shuttle):
    """The same, but a step is one wave. The move is paused between steps, with no slot filling."""

    def step(self, periods: Periods) -> None:
        if not self._ids:
            periods.begin(Kind.UNMEASURED)
            self._start(paused=True)
        before = self._moves()
        if "phase" not in before[0]:
            raise SystemExit("this program cannot pause a move: use 'whole' instead of 'long'")
        periods.begin(Kind.MOVE)
        for move in before:
            if move["phase"] == "paused":
                self._api.call(f"moves/{move['id']}/resume", {"waves": 1})
        poll_until(lambda: self._has_arrived() or self._stands_still(), "a wave")
        if self._has_arrived():
            self._finish(periods)
        else:
            periods.begin(Kind.FREEING)
            time.sleep(self._freeing_seconds)

    def _stands_still(self) -> bool:
        return all(move["phase"] in ("paused", "releasing", "ended") for move in self._moves())


class Resizer:
    """Fills the last server by a rebalance, and drains it again. The case says which is measured.

    Keys are spread over all slots. The reference is the cluster without that server: the layout
    before growth, and the final one of a drain.
    """

    is_between_moves = True

    def __init__(self, case: Case, api: Api, freeing_seconds: float) -> None:
        self._case, self._api, self._freeing_seconds = case, api, freeing_seconds
        servers = api.servers()
        self._server = servers[-1]["name"]
        keys = _record_count(case, case.mb * len(servers) / COPIES)
        self.key_flags: list[object] = ["--range", f"0-16383,keys={keys}"]

    def prepare(self) -> None:
        finish_command(self._api.start_command("drain", self._server))

    def step(self, periods: Periods) -> None:
        periods.begin(Kind.UNMEASURED)
        self._api.call("drain", {"server": self._server, "cancel": True})
        self._run(periods, "grow", "rebalance")
        periods.begin(Kind.REST_ON_ALL)
        # The tablets' sizes are up to a second old.
        time.sleep(1)
        held = sum(each["bytes"] for each in self._api.tablets() if self._server in _members(each))
        self._run(periods, "drain", "drain", self._server)
        periods.bytes_moved.append(held)

    def put_back(self) -> None:
        self._api.call("drain", {"server": self._server, "cancel": True})

    def _is_moving(self) -> bool:
        return any(tablet["state"] != "ok" for tablet in self._api.tablets())

    def _run(self, periods: Periods, kind: str, *words: str) -> None:
        def begin(period: Kind) -> None:
            periods.begin(period if kind == self._case.kind else Kind.UNMEASURED)

        begin(Kind.LULL)
        command = self._api.start_command(*words)
        while (moving := self._is_moving()) or command.poll() is None:
            begin(Kind.MOVE if moving else Kind.LULL)
            poll_until(lambda: self._is_moving() != moving
                       or not moving and command.poll() is not None, words[0])
        finish_command(command)
        begin(Kind.FREEING)
        time.sleep(self._freeing_seconds)
