"""Where the machines wait for each other, and hand their figures to the control machine."""

import contextlib
import json
import socket
import time
from collections.abc import Callable
from typing import Any, TextIO

from ..bad_day.machine import Machine
from ..bad_day.plan import SERVER_PORTS
from ..bad_day.system import START_SECONDS, await_start

PORT_OFFSET = SERVER_PORTS + 30
# A machine that is this much later than the control machine is given up. Loading takes longest.
ABSENCE_SECONDS_MAX = 900
# And so is one whose kernel has not answered for this long.
SILENCE_SECONDS_MAX = 40


def _lines(connection: socket.socket) -> TextIO:
    connection.settimeout(ABSENCE_SECONDS_MAX)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in ((socket.TCP_KEEPIDLE, 5), (socket.TCP_KEEPINTVL, 5),
                          (socket.TCP_KEEPCNT, SILENCE_SECONDS_MAX // 5)):
        connection.setsockopt(socket.IPPROTO_TCP, option, value)
    return connection.makefile("rw")


def _send(link: TextIO, value: object) -> None:
    link.write(json.dumps(value, separators=(",", ":")) + "\n")
    link.flush()


class Meeting:
    """Every machine makes the same calls in the same order. One that has gone is left out."""

    def __init__(self, machine: Machine) -> None:
        self._is_control, self._links = machine.is_control, []
        plan = machine.plan
        port = plan.server_port + PORT_OFFSET
        if self._is_control:
            with socket.create_server((machine.address, port), backlog=1024) as listener:
                listener.settimeout(START_SECONDS)
                self._links = [_lines(listener.accept()[0]) for _ in plan.addresses[1:]]
            return

        def dial() -> bool:
            self._links = [_lines(socket.create_connection((plan.addresses[0], port), 5))]
            return True

        await_start(dial, "the control machine")

    def gather(self, part: object, conclude: Callable[[list], Any]) -> Any:
        """The control machine concludes from all parts, its own first. All get the conclusion."""
        if not self._is_control:
            _send(self._links[0], part)
            answer = self._links[0].readline()
            if not answer:
                raise SystemExit("the control machine has left")
            return json.loads(answer)
        parts = [part]
        for link in list(self._links):
            try:
                parts.append(json.loads(link.readline()))
            except (OSError, ValueError):
                print("LOST a machine")
                self._links.remove(link)
        conclusion = conclude(parts)
        for link in self._links:
            with contextlib.suppress(OSError):
                _send(link, conclusion)
        return conclusion

    def wait_for_all(self) -> None:
        self.gather(None, lambda _: None)

    def next_second(self) -> int:
        """Waits for all, and returns the same whole Unix second, which is yet to come, to each."""
        return self.gather(None, lambda _: int(time.time() + 1.2))
