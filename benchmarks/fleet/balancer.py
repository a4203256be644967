"""The balancer is on, as by default, unless it spoils a stage. Then the results say so."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator

from ..rig.api import Api


class Balancer:
    """Only the control machine has an `api`; on the others these calls do nothing."""

    def __init__(self, api: Api | None, record: Callable[[dict, str], None]) -> None:
        self._api, self._record = api, record

    def set(self, on: bool, why: str = "") -> None:
        if self._api:
            with contextlib.suppress(OSError):
                self._api.call("balancer", {"on": on})
            if why:
                self._record({"name": "balancer", "on": on, "why": why},
                             f"THE BALANCER IS {'ON' if on else 'OFF'}: {why}")

    @contextlib.contextmanager
    def unless_it_hinders(self, name: str, deadline: float) -> Iterator[None]:
        """It is off for the rest of the block once it is found copying after half of the time."""
        ended, is_off = threading.Event(), False

        def is_copying(api: Api) -> bool:
            with contextlib.suppress(OSError):
                return any(each["cause"] == "balancer" and each["bytes"]
                           for each in api.call("status")["operations"])
            return False

        def watch() -> None:
            nonlocal is_off
            pause = (deadline - time.time()) / 2
            while self._api and not is_off and not ended.wait(pause):
                pause = 1
                if is_off := is_copying(self._api):
                    self.set(False, f"it was copying after half of the time for {name}")

        watcher = threading.Thread(target=watch, daemon=True)
        watcher.start()
        try:
            yield
        finally:
            ended.set()
            watcher.join()
            if is_off:
                self.set(True, f"{name} has ended")
