"""What the day needs of a store."""

import abc
import time
from collections.abc import Callable

from .machine import Machine, holds_by
from .plan import Server

START_SECONDS = 120


def await_start(condition: Callable[[], object], what: str) -> None:
    if not holds_by(time.time() + START_SECONDS, condition):
        raise SystemExit(f"waited {START_SECONDS} s for {what}")


class System(abc.ABC):
    """An operation that fails, or that the store does not have, raises OSError."""

    # For `gimbal check`; None if the store keeps nothing.
    check_flags: list[str] | None = None

    def __init__(self, machine: Machine) -> None:
        self.machine, self.plan = machine, machine.plan

    @property
    def move_target(self) -> Server:
        return self.plan.spare

    @abc.abstractmethod
    def start_server(self, server: Server) -> None:
        """This machine's, as the process "server", on whatever its disk holds."""

    def form(self) -> None:
        """Every machine's part in making an empty cluster."""
        if self.machine.server and self.machine.server != self.plan.spare:
            self.start_server(self.machine.server)

    def begin_event(self) -> None:
        """On the control machine."""

    def hand_over(self, deadline: float) -> None:
        """Does what an operator would before sending SIGTERM to this machine's server."""

    def is_serving(self, server: Server) -> bool:
        return True

    def is_replicated(self) -> bool:
        """All data has three copies, so another fault is within the promises."""
        return True

    def has_lost_copies(self) -> bool:
        return not self.is_replicated()

    def condition(self) -> tuple[bool, list[str]]:
        """Whether nothing is moving or lacks a copy, and the servers that count as down."""
        return True, []

    def move(self, deadline: float) -> float:
        """Moves the plan's slots to the target. Returns the bytes that arrived in time."""
        raise OSError("it cannot move data")

    def drain(self, deadline: float) -> float:
        """Takes them off it again. Returns the bytes that left in time."""
        raise OSError("it cannot move data")

    def be_moving_at(self, moment: float) -> None:
        """Has some of the first server's data on its way to the target then."""
        raise OSError("it cannot move data")
