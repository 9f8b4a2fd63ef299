"""Freezes processes in a new cgroup below the one of this process."""

import contextlib
import uuid
from collections.abc import Iterable
from pathlib import Path

import pytest

from support.job import JobRunner
from support.paths import get_tool_path
from support.processes import list_wait_channels
from support.waiting import wait_until

# The file that controls a cgroup of each version, and its values for frozen and for thawed.
CONTROL_FILES = {1: ("freezer.state", "FROZEN", "THAWED"), 2: ("cgroup.freeze", "1", "0")}


def find_own_cgroup(version: int) -> Path:
    """Raises FileNotFoundError if no hierarchy of `version` with a freezer is mounted."""
    entries = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    own_paths = {controllers: path.lstrip("/") for _, controllers, path in entries}
    for line in Path("/proc/mounts").read_text().splitlines():
        _, mount_point, file_system, options, *_ = line.split()
        if version == 2 and file_system == "cgroup2":
            return Path(mount_point, own_paths[""])
        if version == 1 and file_system == "cgroup" and "freezer" in options.split(",") and "freezer" in own_paths:
            return Path(mount_point, own_paths["freezer"])
    raise FileNotFoundError(f"no freezer of cgroup version {version} is mounted")


class Freezer:
    """The constructor raises OSError if this user cannot create the cgroup."""

    def __init__(self, version: int) -> None:
        self.directory = find_own_cgroup(version) / f"libra-test-{uuid.uuid4().hex}"
        self.directory.mkdir()
        file_name, self.frozen_value, self.thawed_value = CONTROL_FILES[version]
        self.control_path = self.directory / file_name

    def freeze_processes(self, pids: Iterable[int]) -> None:
        for pid in pids:
            (self.directory / "cgroup.procs").write_text(str(pid))
        self.control_path.write_text(self.frozen_value)

    def is_frozen(self) -> bool:
        events_path = self.directory / "cgroup.events"
        return (
            "frozen 1" in events_path.read_text() if events_path.exists() else "FROZEN" in self.control_path.read_text()
        )

    def thaw_processes(self) -> None:
        self.control_path.write_text(self.thawed_value)

    def remove_cgroup(self) -> None:
        """Waits for the exit of its processes."""

        def try_removal() -> bool:
            with contextlib.suppress(OSError):
                self.directory.rmdir()
            return not self.directory.exists()

        wait_until(try_removal, f"the removal of {self.directory}")


def check_frozen_rank_without_cgroup_files(runner: JobRunner, version: int) -> None:
    """Checks that an agent which sees no cgroup file system names a rank that is frozen in a sleep before MPI_Init."""
    prefix = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs none /sys/fs/cgroup && exec "$@"', "sh"]
    if runner.run_command(*prefix, "true").exit_status != 0:
        pytest.skip("mount namespaces are unavailable")
    try:
        freezer = Freezer(version)
    except OSError as error:
        pytest.skip(f"cannot create a cgroup: {error}")
    try:
        if not freezer.directory.is_relative_to("/sys/fs/cgroup"):
            pytest.skip("the cgroup file system is mounted elsewhere")
        job = runner.start_command(*prefix, get_tool_path("mpiexec"), "-n", 1, "--failure-timeout", 1, "sleep", 1000)
        pid = job.find_rank(0).pid
        try:
            wait_until(lambda: "nanosleep" in "".join(list_wait_channels(pid)), "the sleep", timeout_s=15)
        except AssertionError:
            pytest.skip("the kernel shows no wait channels")
        freezer.freeze_processes([pid])
        wait_until(freezer.is_frozen, "the freeze")
        if version == 1 and "nanosleep" not in "".join(list_wait_channels(pid)):
            pytest.skip("this kernel wakes a process to freeze it")
        if version == 2 and list_wait_channels(pid) != ["do_freezer_trap"]:
            pytest.skip("this kernel has inlined its freezer")
        job.wait_for_output("rank 0 failed: no heartbeat", timeout_s=15)
    finally:
        freezer.thaw_processes()
        runner.kill_jobs()
        freezer.remove_cgroup()
