"""Waits for a condition."""

import time
from collections.abc import Callable
from typing import TypeVar

Value = TypeVar("Value")


def wait_until(
    condition: Callable[[], Value], timeout_s: float = 30, description: str = "the condition is true"
) -> Value:
    """Returns the first true result of `condition()`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s of waiting until {description}"
        time.sleep(0.05)
    return result
