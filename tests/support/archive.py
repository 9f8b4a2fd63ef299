"""An --archive-dir whose file system a test can make faulty."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

from support.job import JobRunner
from support.paths import get_program_path, get_tool_path
from support.waiting import wait_until


@dataclass
class Archive:
    runner: JobRunner
    directory: Path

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
        monkeypatch.setenv("LD_PRELOAD", str(get_program_path("faulty_directory.so")))
        monkeypatch.setenv("FAULTY_DIRECTORY", str(self.directory))
        monkeypatch.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0")

    @contextmanager
    def inject_fault(self, fault_name: str) -> Iterator[None]:
        """`fault_name` is hung, failing or full."""
        path = self.directory.with_suffix(f".{fault_name}")
        path.touch()
        yield
        path.unlink()
