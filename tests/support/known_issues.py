"""Keeps the setup of an expected-to-fail test from counting as its expected failure."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


@contextmanager
def require_setup() -> Iterator[None]:
    """Turns an AssertionError into a failure that xfail(raises=AssertionError) does not accept."""
    try:
        yield
    except AssertionError as error:
        pytest.fail(f"the setup has failed: {error}")
