"""Fixtures of the tests that drive real processes."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.agent_events import AgentEvents
from support.archive import Archive
from support.checkpoint_client import CheckpointClient
from support.daemons import SLURM_NODE_COUNT, count_idle_nodes
from support.disk_faults import DiskFaults
from support.job import JobRunner
from support.join_job import JoinJob
from support.join_mode import create_key_file, reserve_port
from support.waiting import wait_until

pytest_plugins = ["support.image_job", "support.scheduling", "support.temporary_files"]


def pytest_runtest_setup(item: pytest.Item) -> None:
    if item.get_closest_marker("large") and os.environ.get("LIBRA_LARGE_TESTS") != "1":
        pytest.skip("set LIBRA_LARGE_TESTS=1 to run large tests")


@pytest.fixture(autouse=True)
def wait_for_idle_cluster(request: pytest.FixtureRequest) -> None:
    """Slurm can lose a queued allocation, so the job of the previous test should have left the shared cluster."""
    if "slurm" not in request.fixturenames:
        return
    environment = request.getfixturevalue("slurm")
    with contextlib.suppress(AssertionError):  # The test then uses the other nodes, or queues.
        wait_until(lambda: count_idle_nodes(environment) == SLURM_NODE_COUNT, "idle Slurm nodes", timeout_s=10)


@pytest.fixture
def runner(tmp_path_factory: pytest.TempPathFactory) -> Iterator[JobRunner]:
    job_runner = JobRunner(tmp_path_factory.mktemp("output"))
    yield job_runner
    job_runner.kill_jobs()


@pytest.fixture(params=["agent", "direct"])
def each_network(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """Repeats the test for both values of --network."""
    monkeypatch.setenv("LIBRA_NETWORK", request.param)


@pytest.fixture
def agent_events(tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch) -> AgentEvents:
    """Applies to every agent that the test starts."""
    path = tmp_path_factory.mktemp("events") / "log"
    path.touch()
    monkeypatch.setenv("LIBRA_EVENT_LOG", str(path))
    return AgentEvents(path)


@pytest.fixture
def key_file(tmp_path: Path) -> Path:
    return create_key_file(tmp_path)


@pytest.fixture
def rendezvous() -> Iterator[str]:
    """A loopback HOST:PORT that is reserved for this test."""
    with reserve_port() as reservation:
        yield f"127.0.0.1:{reservation.getsockname()[1]}"


@pytest.fixture
def checkpoint_client(runner: JobRunner, tmp_path: Path) -> CheckpointClient:
    return CheckpointClient(runner, tmp_path / "checkpoints")


@pytest.fixture
def archive(runner: JobRunner, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Archive:
    result = Archive(runner, tmp_path / "shared")
    result.enable_faults(monkeypatch)
    return result


@pytest.fixture
def join_job(runner: JobRunner, tmp_path: Path, rendezvous: str, key_file: Path) -> JoinJob:
    return JoinJob(runner, tmp_path, rendezvous, key_file)


@pytest.fixture
def disk_faults(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> DiskFaults:
    """Applies to every process that the test starts."""
    faults = DiskFaults(tmp_path)
    for name, value in faults.environment.items():
        monkeypatch.setenv(name, value)
    return faults
