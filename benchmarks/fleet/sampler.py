"""Notes once a second where one machine's time goes. All but memory are running totals."""

import collections
import contextlib
import fcntl
import http.client
import os
import re
import socket
import struct
import threading
import time
from pathlib import Path

from ..bad_day.gimbal_system import Gimbal
from ..bad_day.machine import sleep_until
from ..bad_day.plan import Server

METRICS = re.compile(
    r"^gimbal_(busy_seconds_total|filled_bytes_total|overloaded_seconds_total|requests_total|"
    r"error_replies_total|memory_used_bytes|gateway_\w+_total|gateway_\w+_seconds_(?:sum|count))"
    r"(?:{(?:.*code=\"(\w+)\")?.*})? (\S+)$", re.M)
SIOCGIFADDR = 0x8915

Sample = dict[str, float]


def _interface_of(address: str) -> str:
    with socket.socket() as probe:
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):
                answer = fcntl.ioctl(probe, SIOCGIFADDR, struct.pack("256s", name.encode()))
                if socket.inet_ntoa(answer[20:24]) == address:
                    return name
    return "lo"


def _kernel(interface: str) -> Sample:
    user, nice, system, _, _, irq, softirq, stolen = (
        int(ticks) / os.sysconf("SC_CLK_TCK")
        for ticks in Path("/proc/stat").read_text().split()[1:9])
    device = Path("/proc/net/dev").read_text().split(f"{interface}:")[1].split()
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    tcp = dict(zip(names, values))
    return {"cpu": user + nice + system + irq + softirq, "stolen": stolen,
            "bytes in": int(device[0]), "packets in": int(device[1]),
            "bytes out": int(device[8]), "packets out": int(device[9]),
            "repeated": int(tcp["RetransSegs"]), "dials": int(tcp["ActiveOpens"])}


class Sampler:
    def __init__(self, system: Gimbal) -> None:
        self._system, self._machine = system, system.machine
        self._interface = _interface_of(self._machine.address)
        self._members: dict[int, list[str]] = {}
        self._changes: Sample = collections.defaultdict(float)
        self._samples: dict[int, Sample] = {}
        threading.Thread(target=self._run, daemon=True).start()

    def samples(self) -> dict[int, Sample]:
        """By the Unix second."""
        return {second: dict(sample) for second, sample in dict(self._samples).items()}

    def table(self) -> dict[str, list[float | None]]:
        """The same by columns, which is far smaller to store."""
        rows = [sample | {"second": second} for second, sample in self.samples().items()]
        return {name: [round(row[name], 2) if name in row else None for row in rows]
                for name in sorted({name for row in rows for name in row})}

    def _run(self) -> None:
        while True:
            sleep_until(second := int(time.time()) + 1)
            sample = self._samples[second] = _kernel(self._interface)
            # A process may be starting or ending just now.
            with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
                sample.update(self._threads())
                if self._machine.server:
                    sample.update(self._metrics(self._machine.server))
                elif self._machine.is_control:
                    sample.update(self._condition())

    def _threads(self) -> Sample:
        """Seconds run, and waited for a CPU, by the kind of thread."""
        totals: Sample = collections.defaultdict(float)
        for process in ("server", "generator", "sweep", "coordinator"):
            for task in Path(f"/proc/{self._machine.pid(process)}/task").glob("*"):
                with contextlib.suppress(OSError):
                    name = (task / "comm").read_text().strip().partition("-")[0]
                    kind = name if process == "server" and name in ("gateway", "shard") else process
                    ran, waited = (task / "schedstat").read_text().split()[:2]
                    totals[f"{kind} cpu"] += int(ran) / 1e9
                    totals[f"{kind} wait"] += int(waited) / 1e9
        return totals

    def _metrics(self, server: Server) -> Sample:
        text = self._system.api.fetch(self._system.http_address(server), "/metrics")[1].decode()
        totals: Sample = collections.defaultdict(float)
        for name, code, value in METRICS.findall(text):
            totals[f"{name} {code}".strip()] += float(value)
        return totals

    def _condition(self) -> Sample:
        """A change that is undone within a second is missed."""
        status = self._system.api.call("status")
        members = {each["slots"][0]: [each["owner"], *each["backups"]]
                   for each in status["tablets"]}
        for slot in members.keys() & self._members.keys():
            now, before = members[slot], self._members[slot]
            self._changes["owners changed"] += now[0] != before[0]
            self._changes["members changed"] += len(set(now) - set(before))
        self._members = members
        short = sum(each["state"] not in ("ok", "moving") for each in status["tablets"])
        self._changes["seconds short of a copy"] += short > 0
        self._changes["tablet-seconds short"] += short
        self._changes["tablet-seconds"] += len(status["tablets"])
        self._changes["seconds balancing"] += any(
            each["cause"] == "balancer" for each in status["operations"])
        self._changes["seconds limping"] += sum(each["limping"] for each in status["servers"])
        self._changes["seconds down"] += sum(each["state"] == "down" for each in status["servers"])
        return dict(self._changes)
