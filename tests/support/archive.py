"""An --archive-dir whose file system a test can make faulty."""

import errno
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import pytest

from support.disk_faults import DiskFaults
from support.job import JobRunner
from support.paths import get_tool_path
from support.waiting import wait_until


@dataclass
class Archive:
    runner: JobRunner
    directory: Path
    faults: DiskFaults = field(init=False)

    @property
    def options(self) -> tuple[object, ...]:
        return ("--archive-dir", self.directory)

    def list_checkpoints(self) -> str:
        result = self.runner.run_command(get_tool_path("libra"), "checkpoints", self.directory)
        assert result.exit_status == 0, result
        return result.stdout

    def is_sealed(self) -> bool:
        return ": sealed archive" in self.list_checkpoints()

    def wait_for_commit(self, checkpoint_name: str) -> None:
        wait_until(lambda: any(self.directory.glob(f"archive/job-*/{checkpoint_name}/commit")), checkpoint_name)

    def enable_faults(self, monkeypatch: pytest.MonkeyPatch) -> None:
        """Applies to the jobs that start afterwards."""
        self.faults = DiskFaults(self.directory.parent)
        for name, value in self.faults.environment.items():
            monkeypatch.setenv(name, value)

    @contextmanager
    def inject_fault(self, fault_name: str) -> Iterator[None]:
        """`fault_name` is hung, failing or full."""
        pattern = f"{self.directory.name}*"
        if fault_name == "hung":
            self.faults.hang_calls("open*", pattern)
        elif fault_name == "failing":
            self.faults.fail_calls("open*", pattern)
        else:
            self.faults.fail_calls("open_new", pattern, errno.ENOSPC)
        yield
        self.faults.clear_rules()
