"""A pytest plugin that orders the tests, assigns them to workers and isolates the workers from each other."""

import shlex
import sys
import zlib

import pytest

from support.paths import SOURCE_DIRECTORY


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(specs: list) -> None:
    for spec in specs:
        spec.python = shlex.join([str(SOURCE_DIRECTORY / "tools" / "run_isolated.sh"), sys.executable])


def find_shared_fixture(item: pytest.Function) -> str | None:
    """Returns the name of a module-scoped fixture that the test uses, such as a Slurm cluster."""
    definitions = item._fixtureinfo.name2fixturedefs
    return min((name for name in definitions if definitions[name][-1].scope == "module"), default=None)


def compute_order_key(item: pytest.Function) -> tuple[int, int]:
    """Long work comes first. The hash spreads similar tests over the run, so the CPU-bound ones rarely coincide."""
    if item.get_closest_marker("slow") or item.get_closest_marker("xdist_group"):
        priority = 0
    else:
        priority = 2 if item.path.parent.name == "integration" else 1
    return priority, zlib.crc32(item.nodeid.encode())


@pytest.hookimpl(tryfirst=True)  # xdist reads the groups in the same hook.
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    if not hasattr(config, "workerinput"):
        return
    for item in items:
        if fixture_name := find_shared_fixture(item):
            item.add_marker(pytest.mark.xdist_group(f"{item.path.stem}.{fixture_name}"))
    items.sort(key=compute_order_key)
