"""An ext4 file system that can lose power. It is mounted in a namespace of its own, which ends with the test.

Its device is in memory, so its syncs do not wait for other tests. It needs root and mkfs.ext4.
"""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

from support.job import JobRunner
from support.namespaces import ADMINISTRATION_PATH

SHUTDOWN_REQUEST = 0x8004587D  # EXT4_IOC_SHUTDOWN
WITHOUT_LOG_FLUSH = 2
SIZE = 1 << 30


class LoopDisk:
    def __init__(self, runner: JobRunner, directory: Path) -> None:
        self.path = directory / "disk"
        self.image_path = directory / "memory/disk.img"
        self.is_mounted = False
        if os.geteuid() != 0 or runner.run_command("unshare", "-m", "true").exit_status != 0:
            return
        self.path.mkdir()
        self.image_path.parent.mkdir()
        holder = runner.start_command("unshare", "-m", "sh", "-c", "echo ready; exec cat", stdin=subprocess.PIPE)
        holder.wait_for_output("ready")
        self.prefix = ["nsenter", f"--target={holder.process.pid}", "--mount"]
        # The same directory, as a process outside the namespace reaches it.
        self.outside_path = Path(f"/proc/{holder.process.pid}/root{self.path}")
        script = f"mount -t tmpfs tmpfs {self.image_path.parent} && truncate -s {SIZE} {self.image_path} && "
        self.is_mounted = self.run_script(f"{script} mkfs.ext4 -q {self.image_path} && {self.format_mount()}") == 0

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
        """Mounts a copy, since the namespace of a killed process can still hold the device and its superblock."""
        copy_path = self.image_path.with_suffix(".copy")
        copy = f"cp --sparse=always {self.image_path} {copy_path} && mv {copy_path} {self.image_path}"
        assert self.run_script(f"umount {self.path} && {copy} && {self.format_mount()}") == 0
