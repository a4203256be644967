"""Strict expected failures, for tests that show a known issue."""

import time

import pytest


class BrokenPromise(Exception):
    """The product did what it should not. A failed `assert` is a broken set-up instead."""


def promise(holds, seen):
    if not holds:
        raise BrokenPromise(seen)


def within(seconds, condition):
    """Whether the condition comes to hold in that time."""
    deadline = time.monotonic() + seconds
    while not (holds := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return bool(holds)


def known_issue(what):
    """Marks a test that must break a `promise`. It fails if it passes, or fails in another way."""
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=what)
