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


def known_issue(what, strict=True):
    """Marks a test that breaks a `promise`. Any other failure counts, and if `strict` a pass."""
    return pytest.mark.xfail(strict=strict, raises=BrokenPromise, reason=what)
