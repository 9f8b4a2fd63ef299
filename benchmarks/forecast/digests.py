"""Lists the digests of a host's output files, and compares the lists of all hosts with those of an undisturbed run."""

import argparse
import hashlib
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

CHUNK_BYTES = 1 << 20


class FileDigest(NamedTuple):
    name: str
    byte_count: int
    digest: str


def compute_digest(path: Path) -> FileDigest:
    digest = hashlib.sha256()
    with path.open("rb") as file:
        while chunk := file.read(CHUNK_BYTES):
            digest.update(chunk)
    return FileDigest(path.name, path.stat().st_size, digest.hexdigest())


def list_digests(directory: Path) -> list[FileDigest]:
    return [compute_digest(path) for path in sorted(directory.glob("history-*.dat"))]


def read_digests(paths: Iterable[Path]) -> set[FileDigest]:
    rows = (line.split() for path in paths for line in path.read_text().splitlines())
    return {FileDigest(name, int(byte_count), digest) for name, byte_count, digest in rows}


def compare_digests(expected: set[FileDigest], actual: set[FileDigest]) -> list[str]:
    """Returns the differences. A host that a node has left may keep a shorter copy of a file."""
    expected_sizes = {file.name: file.byte_count for file in expected}
    differences = [f"no host has the expected contents of {file.name}" for file in sorted(expected - actual)]
    for file in sorted(actual - expected):
        if file.name not in expected_sizes:
            differences.append(f"{file.name} is not expected")
        elif file.byte_count >= expected_sizes[file.name]:
            differences.append(f"a copy of {file.name} has {file.byte_count} bytes and other contents")
    return differences


def run_command() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("list", help="print name, size and SHA-256").add_argument("directory", type=Path)
    compare = commands.add_parser("compare", help="exit with status 1 if the lists differ")
    compare.add_argument("--expected", type=Path, nargs="+", required=True, metavar="LIST")
    compare.add_argument("--actual", type=Path, nargs="+", required=True, metavar="LIST")
    options = parser.parse_args()
    if options.command == "list":
        if not options.directory.is_dir():
            parser.error(f"{options.directory} is not a directory")
        for file in list_digests(options.directory):
            print(*file)
        return 0
    try:
        expected, actual = read_digests(options.expected), read_digests(options.actual)
    except (OSError, ValueError) as error:
        parser.error(f"cannot read the lists: {error}")
    if not expected:
        parser.error("the lists of --expected are empty")
    differences = compare_digests(expected, actual)
    print(
        "\n".join(differences) or f"all {len(expected)} files are equal; {len(actual - expected)} shorter copies remain"
    )
    return 1 if differences else 0


if __name__ == "__main__":
    sys.exit(run_command())
