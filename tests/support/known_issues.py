"""Support for the tests that are expected to fail."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


def mark_timing_dependent_bug(reason: str) -> pytest.MarkDecorator:
    """For a bug that another order of events can hide. A pass then proves no fix, so it does not fail the run."""
    return pytest.mark.xfail(strict=False, raises=AssertionError, reason=reason)


@contextmanager
def require_setup() -> Iterator[None]:
    """Turns an AssertionError into a failure that xfail(raises=AssertionError) does not accept."""
    try:
        yield
    except AssertionError as error:
        pytest.fail(f"the setup has failed: {error}")
