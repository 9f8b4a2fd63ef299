"""Freezes processes in a new cgroup below the one of this process."""

import contextlib
import uuid
from collections.abc import Iterable
from pathlib import Path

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

    def thaw_processes(self) -> None:
        self.control_path.write_text(self.thawed_value)

    def remove_cgroup(self) -> None:
        """Waits for the exit of its processes."""

        def try_removal() -> bool:
            with contextlib.suppress(OSError):
                self.directory.rmdir()
            return not self.directory.exists()

        wait_until(try_removal, f"the removal of {self.directory}")
