"""An ext4 file system that can lose power. It is mounted in a namespace of its own, which ends with the test."""

import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

import pytest

from support.job import JobRunner
from support.namespaces import ADMINISTRATION_PATH

SHUTDOWN_REQUEST = 0x8004587D  # EXT4_IOC_SHUTDOWN
WITHOUT_LOG_FLUSH = 2
SIZE = 256 << 20


class LoopDisk:
    def __init__(self, runner: JobRunner, directory: Path) -> None:
        if os.geteuid() != 0 or shutil.which("mkfs.ext4", path=ADMINISTRATION_PATH) is None:
            pytest.skip("a loop device needs root and mkfs.ext4")
        self.image_path = directory / "disk.img"
        self.path = directory / "disk"
        self.path.mkdir()
        self.image_path.touch()
        os.truncate(self.image_path, SIZE)
        holder = runner.start_command("unshare", "-m", "sh", "-c", "echo ready; exec cat", stdin=subprocess.PIPE)
        holder.wait_for_output("ready")
        self.prefix = ["nsenter", f"--target={holder.process.pid}", "--mount"]
        # The same directory, as a process outside the namespace reaches it.
        self.outside_path = Path(f"/proc/{holder.process.pid}/root{self.path}")
        if self.run_script(f"mkfs.ext4 -q {self.image_path} && {self.format_mount()}") != 0:
            pytest.skip("this machine cannot mount a loop device")

    def format_mount(self) -> str:
        """Without these options, ext4 would write some files that nobody has synced."""
        return f"mount -o loop,noauto_da_alloc,commit=600 {self.image_path} {self.path}"

    def run_script(self, script: str) -> int:
        return subprocess.run([*self.prefix, "sh", "-c", script], env={"PATH": ADMINISTRATION_PATH}).returncode

    def cut_power(self) -> None:
        """Nothing reaches the device afterwards."""
        descriptor = os.open(self.outside_path, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN_REQUEST, struct.pack("I", WITHOUT_LOG_FLUSH))
        os.close(descriptor)

    def remount(self) -> None:
        assert self.run_script(f"umount {self.path} && {self.format_mount()}") == 0
