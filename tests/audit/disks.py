"""Private disks of the hosts: one tmpfs each, in a mount namespace."""

import contextlib
import os
import random
import shutil
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from support.namespaces import NamespaceNetwork
from support.paths import get_program_path

DAMAGE_KINDS = ("empty", "old", "corrupt")
DISK_FAULTS = ("sync_error", "sync_stall", "write_error", "write_stall")


class Disks:
    """`mount_path` is a path in the namespace. This process reaches the same files through /proc."""

    def __init__(self, network: NamespaceNetwork, mount_path: Path, disk_size: str) -> None:
        self.network = network
        self.mount_path = mount_path
        self.disk_size = disk_size
        self.holder_pid = network.start_namespace(*network.create_prefix(network.bridge_pid), "unshare", "-m")
        mount_path.mkdir()
        script = f"mount -t tmpfs disks . && cd '{mount_path}' && mount -t tmpfs shm /dev/shm && mkdir history"
        for host in range(len(network.host_pids)):
            script += f" && mkdir {host} && mount -t tmpfs -o size={disk_size} disk {host}"
        self.run_script(script)

    def run_script(self, script: str) -> None:
        command = [*self.network.create_prefix(self.network.bridge_pid), self.get_nsenter_option(), "sh", "-c"]
        result = self.network.runner.run_command(*command, f"cd '{self.mount_path}' && {script}")
        assert result.exit_status == 0, result.stderr

    def get_nsenter_option(self) -> str:
        return f"--mount=/proc/{self.holder_pid}/ns/mnt"

    def translate_path(self, path: Path) -> Path:
        return Path(f"/proc/{self.holder_pid}/root{path}")

    def get_checkpoint_directory(self, host: int) -> Path:
        return self.mount_path / str(host) / "checkpoints"

    def get_history_directory(self) -> Path:
        """All hosts share it. It is in memory until mount_history_disk."""
        return self.mount_path / "history"

    def mount_history_disk(self, directory: Path) -> None:
        """Stores the history in the new `directory`, so that recovery times include the journal's syncs there."""
        directory.mkdir()
        self.run_script(f"mount --bind '{directory}' history")

    def get_archive_directory(self) -> Path:
        return self.mount_path / "archive"

    def get_local_path(self, host: int) -> Path:
        return self.translate_path(self.get_checkpoint_directory(host))

    def get_snapshot_path(self, host: int) -> Path:
        return self.translate_path(self.mount_path / f"snapshot-{host}")

    def get_fault_path(self, host: int) -> Path:
        return self.mount_path / f"fault-{host}"

    def create_mock_prefix(self, host: int, mocks_archive: bool) -> list[str]:
        """Returns a prefix for a command whose disk, or else whose archive, obeys start_fault."""
        directory = self.get_archive_directory() if mocks_archive else self.get_checkpoint_directory(host)
        return [
            "env",
            f"LD_PRELOAD={get_program_path('libaudit_disk_faults.so')}",
            f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
            f"AUDIT_DISK_PATH={directory.parent}",
            f"AUDIT_DISK_FAULT_PATH={self.get_fault_path(host)}",
        ]

    def start_fault(self, host: int, disk_fault: str) -> None:
        """`disk_fault` is one of DISK_FAULTS."""
        self.translate_path(self.get_fault_path(host)).symlink_to(disk_fault)

    def end_fault(self, host: int) -> None:
        self.translate_path(self.get_fault_path(host)).unlink()

    @contextlib.contextmanager
    def hold_fault(self, hosts: list[int], disk_fault: str) -> Iterator[None]:
        for host in hosts:
            self.start_fault(host, disk_fault)
        yield
        for host in hosts:
            self.end_fault(host)

    def list_paths(self, host: int, pattern: str) -> set[Path]:
        """Returns the matches of `pattern` in the job's directory, which the agent changes meanwhile."""
        while True:
            with contextlib.suppress(FileNotFoundError):
                return set(self.get_local_path(host).glob(f"node-*/job-*/{pattern}"))

    def list_shared_memory_files(self) -> list[str]:
        return os.listdir(self.translate_path(Path("/dev/shm")))

    def take_snapshot(self, host: int) -> None:
        shutil.rmtree(self.get_snapshot_path(host), ignore_errors=True)
        # The agent deletes old checkpoints during the copy.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(self.get_local_path(host), self.get_snapshot_path(host), symlinks=True)

    def damage_disk(self, host: int, damage: str, generator: random.Random) -> None:
        """`damage` is intact or one of DAMAGE_KINDS; old needs a snapshot."""
        path = self.get_local_path(host)
        if damage in ("empty", "old"):
            shutil.rmtree(path)
        if damage == "old":
            shutil.copytree(self.get_snapshot_path(host), path, symlinks=True)
        if damage == "corrupt":
            probability = generator.choice([0.3, 1])
            for file_path in sorted(filter(Path.is_file, path.rglob("*"))):
                if generator.random() < probability:
                    corrupt_file(file_path, generator)

    @contextlib.contextmanager
    def substitute_disks(self, hosts: list[int], damage: str, generator: random.Random) -> Iterator[None]:
        """Damages the disks for the duration of the body."""
        paths = [self.get_local_path(host) for host in hosts]
        for host, path in zip(hosts, paths, strict=True):
            shutil.copytree(path, path.with_name("original"), symlinks=True)
            self.damage_disk(host, damage, generator)
        yield
        for path in paths:
            shutil.rmtree(path, ignore_errors=True)
            path.with_name("original").rename(path)

    def measure_largest_state(self, hosts: list[int]) -> int:
        """Returns the bytes of the largest node's shards in one checkpoint."""
        sizes: Counter[Path] = Counter()
        for path in (path for host in hosts for path in self.list_paths(host, "checkpoint-*/rank-*")):
            with contextlib.suppress(FileNotFoundError):
                sizes[path.parent] += path.stat().st_size
        return max(sizes.values())

    @contextlib.contextmanager
    def set_free_space(self, hosts: list[int], byte_count: int) -> Iterator[None]:
        """Resizes the disks for the duration of the body."""
        for host in hosts:
            size = shutil.disk_usage(self.get_local_path(host)).used + byte_count
            self.run_script(f"mount --options-mode ignore -o remount,size={size} {host}")
        yield
        for host in hosts:
            self.run_script(f"mount --options-mode ignore -o remount,size={self.disk_size} {host}")

    def fill_disk(self, host: int) -> None:
        with contextlib.suppress(OSError), self.get_local_path(host).with_name("filler").open("ab", 0) as filler:
            while True:
                filler.write(bytes(1 << 20))

    def free_disk(self, host: int) -> None:
        self.get_local_path(host).with_name("filler").unlink()


def corrupt_file(path: Path, generator: random.Random) -> None:
    """Flips a bit in the first 64 bytes or anywhere, truncates the file, or fills it with zeros."""
    contents = bytearray(path.read_bytes() or b"\0")
    method = generator.randrange(4)
    offset = generator.randrange(min(len(contents), 64) if method == 0 else len(contents))
    contents[offset] ^= 1 << generator.randrange(8)
    path.write_bytes(contents if method < 2 else contents[:offset] if method == 2 else bytes(len(contents)))
