"""Controls tests/disk_faults/disk_faults.c."""

import errno
import os
from pathlib import Path

from support.paths import get_program_path
from support.waiting import wait_until


class DiskFaults:
    """Affects the paths below `directory`. Patterns are relative to it, and a * in them also matches a slash."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.rules: list[str] = []
        self.environment = {
            "LD_PRELOAD": str(get_program_path("disk_faults.so")),
            "DISK_FAULT_DIRECTORY": str(directory),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
        }
        self.clear_rules()

    def fail_calls(self, call: str, pattern: str, error_number: int = errno.EIO) -> None:
        self.write_rules([*self.rules, f"{call} fail {error_number} {self.directory}/{pattern}\n"])

    def hang_calls(self, call: str, pattern: str) -> None:
        self.write_rules([*self.rules, f"{call} hang 0 {self.directory}/{pattern}\n"])

    def delay_calls(self, call: str, pattern: str, delay_ms: int) -> None:
        self.write_rules([*self.rules, f"{call} delay {delay_ms} {self.directory}/{pattern}\n"])

    def clear_rules(self) -> None:
        self.write_rules([])

    def write_rules(self, rules: list[str]) -> None:
        self.rules = rules
        (self.directory / "rules.new").write_text("".join(rules))
        (self.directory / "rules.new").rename(self.directory / "rules")

    def list_injections(self) -> list[str]:
        path = self.directory / "injections"
        return path.read_text().splitlines() if path.exists() else []

    def wait_for_injection(self, text: str = "") -> None:
        wait_until(lambda: any(text in line for line in self.list_injections()), f"a fault in a call on {text!r}")
