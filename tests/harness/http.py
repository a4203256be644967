"""Plain HTTP to a process on this machine."""

import collections
import contextlib
import http.client

from .process import PATIENCE

Answer = collections.namedtuple("Answer", "status text")


def get(port, path):
    """The status is None if nothing listens there yet."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE)) as connection:
        try:
            connection.connect()
        except ConnectionError:  # A server that is starting can also reset it.
            return Answer(None, "")
        connection.request("GET", path)
        response = connection.getresponse()
        return Answer(response.status, response.read().decode())
