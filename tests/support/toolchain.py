"""Helpers for tests that compile programs."""

import pytest

from support.paths import get_tool_path

requires_fortran = pytest.mark.skipif(not get_tool_path("mpifort").exists(), reason="built without a Fortran compiler")


def run_checked(runner, *command, **options):
    """Returns the stdout of a command that must succeed."""
    result = runner.run_command(*command, **options)
    assert result.exit_status == 0, result.stdout + result.stderr
    return result.stdout
