"""A pytest plugin that deletes the tmp_path of each test that has not failed. A whole run would leave 5 GB."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

DELETABLE_PATH = pytest.StashKey[Path | None]()


@pytest.hookimpl(hookwrapper=True, tryfirst=True)  # It must see the outcome of a strict xfail.
def pytest_runtest_makereport(item: pytest.Function, call: pytest.CallInfo) -> Iterator[None]:
    report = (yield).get_result()
    if call.when == "setup":
        item.stash[DELETABLE_PATH] = item.funcargs.get("tmp_path")
    if report.failed:
        item.stash[DELETABLE_PATH] = None
    if call.when == "teardown" and (path := item.stash[DELETABLE_PATH]):
        shutil.rmtree(path, ignore_errors=True)
        path.mkdir(exist_ok=True)  # Otherwise a later test would get the same path.
