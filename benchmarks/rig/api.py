"""A cluster's HTTP ports, without the milliseconds that it takes to start an admin command."""

import http.client
import json
import ssl
import subprocess
import time
import urllib.parse
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from harness import GIMBAL

POLL_SECONDS = 0.01
TIMEOUT_SECONDS = 900
CALL_TIMEOUT_SECONDS = 10


def poll_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"waited {TIMEOUT_SECONDS} s for {what}")
        time.sleep(POLL_SECONDS)


class Refused(OSError):
    pass


class Api:
    """`admin_flags` are those of an admin command: --at, and perhaps --tls-ca and --token-file."""

    def __init__(self, admin_flags: Sequence[object]) -> None:
        self.admin_flags = list(map(str, admin_flags))
        flags = dict(zip(self.admin_flags[::2], self.admin_flags[1::2]))
        self._coordinator = flags["--at"].split(",")[0]
        self._headers = {"Content-Type": "application/json"}
        if token_file := flags.get("--token-file"):
            self._headers["Authorization"] = f"Bearer {Path(token_file).read_text().strip()}"
        authority = flags.get("--tls-ca")
        self._tls = ssl.create_default_context(cafile=authority) if authority else None

    def fetch(self, address: str, path: str, body: dict | None = None) -> tuple[Any, bytes]:
        """Returns the response and its body. With a body it is a POST."""
        connection = (
            http.client.HTTPSConnection(address, timeout=CALL_TIMEOUT_SECONDS, context=self._tls)
            if self._tls else http.client.HTTPConnection(address, timeout=CALL_TIMEOUT_SECONDS))
        try:
            method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, path, text, self._headers)
            response = connection.getresponse()
            return response, response.read()
        finally:
            connection.close()

    def call(self, path: str, body: dict | None = None) -> dict:
        """Calls the active coordinator, and asks again for a while if it says to."""
        deadline = time.monotonic() + CALL_TIMEOUT_SECONDS
        while True:
            response, text = self.fetch(self._coordinator, f"/v1/{path}", body)
            if response.status == 200:
                return json.loads(text)
            if response.status not in (307, 503) or time.monotonic() > deadline:
                raise Refused(f"{path}: {response.status} {text.decode().strip()}")
            if location := response.getheader("Location"):
                self._coordinator = urllib.parse.urlsplit(location).netloc
            time.sleep(POLL_SECONDS)

    def servers(self) -> list[dict]:
        """Those that are not down, with s2 before s10."""
        return sorted((each for each in self.call("status")["servers"] if each["state"] != "down"),
                      key=lambda each: (len(each["name"]), each["name"]))

    def tablets(self, ranges: Sequence[tuple[int, int]] = ((0, 16383),)) -> list[dict]:
        """Those that overlap any of the ranges of slots."""
        return [tablet for tablet in self.call("status")["tablets"] if any(
            tablet["slots"][0] <= last and first <= tablet["slots"][1] for first, last in ranges)]

    def start_command(self, *words: str) -> subprocess.Popen:
        return subprocess.Popen([GIMBAL, *words, *self.admin_flags], text=True,
                                stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)


def finish_command(command: subprocess.Popen) -> None:
    errors = command.communicate()[1]
    if command.returncode != 0:
        raise Refused(errors[-300:])
