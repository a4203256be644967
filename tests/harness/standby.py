"""The follower of a standby cluster, and its lag."""

import math
import re
import signal

from .http import get
from .process import Process, wait_until


class Follower(Process):
    def __init__(self, source, standby, *flags, seeds=None):
        sources, servers = (",".join(s.address for s in side.servers[:seeds])
                            for side in (source, standby))
        command = [standby.program, "standby", "--source", sources, "--servers", servers]
        command += flags
        super().__init__(f"standby-follower{len(standby._to_close)}", 0, command, standby.folder)
        standby._to_close.append(self)

    def start(self):
        self.log_path.write_text("")
        return super().start()

    def wait_ready(self):
        wait_until(lambda: "Ready to switch" in self.log() or not self.running(),
                   "the follower to catch up")
        assert self.running(), self.log()

    def switch(self):
        self.wait_ready()
        assert self.kill(signal.SIGUSR1) == 0, self.log()

    def close(self):
        if self._popen and self.running():
            self.kill()


def lag_of(standby):
    pages = [get(standby.http_port(server.name), "/metrics").text for server in standby.servers]
    lags = re.findall(r"^gimbal_standby_lag_seconds\S* (\S+)$", "\n".join(pages), re.M)
    return max(map(float, lags), default=math.inf)
