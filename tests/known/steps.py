"""What the tests of known issues share."""

import contextlib
import time

import pytest

from harness import Connection, Error, slot_of

# Where a test is not about silence, a busy machine must not get a server replaced.
PATIENT = {"coordinator_flags": ["--grace-ms", 3000]}
# Many servers share the test's CPUs.
SLEEPY = {"server_flags": ["--busy-poll", "off"]}

# On another machine such a test could pass, or fail to set itself up, so CI leaves it out.
depends_on_speed = pytest.mark.exhaustive


def seldom_shows(issue):
    """For a test that passes, but for a rare failure on a crowded machine. CI leaves it out."""
    return pytest.mark.exhaustive(issue=issue)


def store(client, keys, *value_and_options):
    replies = set(client.pipeline([("SET", key, *value_and_options) for key in keys]))
    assert replies == {"OK"}, replies


def errors(replies, code=""):
    return [reply for reply in replies if isinstance(reply, Error) and reply.startswith(code)]


def fullness(cluster):
    return {server["name"]: round(server["memory_used"] / server["memory_budget"], 3)
            for server in cluster.http("/v1/status")["servers"] if server["state"] == "up"}


def owner_of(cluster, key):
    return cluster.tablet(slot_of(key))["owner"]


def ask(cluster, name, *command, timeout=5):
    """Asks that server, and then whomever it names. None if there is no answer."""
    address = cluster[name].host.address, cluster[name].port
    with contextlib.suppress(OSError):
        for _ in range(3):
            with Connection(address[1], cluster.open_socket(address, timeout)) as connection:
                reply = connection.call(*command)
            if not errors([reply], "MOVED"):
                break
            host, port = reply.split()[-1].split(":")
            address = host, int(port)
        return reply


def timed(function, *args):
    """Returns the seconds that it took, and its result."""
    began = time.monotonic()
    result = function(*args)
    return time.monotonic() - began, result
