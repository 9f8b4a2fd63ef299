"""Polling with a timeout."""

import time
from collections.abc import Callable
from typing import TypeVar

Value = TypeVar("Value")


def evaluate_condition(condition: Callable[[], Value]) -> Value | None:
    """Path.glob of Python 3.11 raises if a running job deletes a directory during the search."""
    try:
        return condition()
    except FileNotFoundError:
        return None


def wait_until(condition: Callable[[], Value], description: str, timeout_s: float = 60) -> Value:
    """Returns the first true value of `condition`, or fails the test after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := evaluate_condition(condition)):
        assert time.monotonic() < deadline, f"timeout_s={timeout_s} expired while waiting for {description}"
        time.sleep(0.01)
    return value
