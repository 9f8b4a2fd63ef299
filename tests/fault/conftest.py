"""Fixtures of the fault tests."""

import pytest

from support.freezer import Freezer


@pytest.fixture(params=[1, 2], ids=["cgroup_v1", "cgroup_v2"])
def freezer(request, runner):
    try:
        freezer = Freezer(request.param)
    except OSError as error:
        pytest.skip(f"cannot create a cgroup: {error}")
    yield freezer
    freezer.thaw_processes()
    runner.kill_jobs()
    freezer.remove_cgroup()
