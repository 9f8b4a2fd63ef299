"""Runs clang-tidy on source files, except those that have already passed with identical inputs.

A pass is recorded in the user's cache directory, under a hash of clang-tidy, its configuration, the compile commands
and every file that the preprocessor reads. The included files are searched anew in each run.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "libra" / "clang-tidy"
CompileCommand = dict[str, str]


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def scan_dependencies(scanner: Path, commands: list[CompileCommand], job_count: int) -> dict[str, list[list[str]]]:
    """Maps each source file to one list of input files for each of its commands that could be preprocessed."""
    with tempfile.NamedTemporaryFile("w", suffix=".json") as database:
        json.dump([{**entry, "command": entry["command"] + " -D__clang_analyzer__"} for entry in commands], database)
        database.flush()
        command = [str(scanner), f"--compilation-database={database.name}", f"-j={job_count}"]
        rules = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    dependencies = defaultdict(list)
    for rule in rules.replace("\\\n", " ").splitlines():
        paths = [word.replace("\\ ", " ") for word in re.findall(r"(?:\\ |\S)+", rule.partition(": ")[2])]
        if paths and all(map(os.path.isfile, paths)):
            dependencies[paths[0]].append(paths)
    return dependencies


def compute_keys(clang_tidy: Path, build_directory: Path, sources: list[Path], job_count: int) -> dict[Path, str]:
    """Omits each source whose inputs are unknown. The keys do not depend on the location of the clone."""
    scanner = clang_tidy.with_name("clang-scan-deps")
    if not scanner.exists():
        return {}
    database = json.loads((build_directory / "compile_commands.json").read_text())
    commands = [entry for entry in database if Path(entry["file"]) in sources]
    dependencies = scan_dependencies(scanner, commands, job_count)
    libraries = sorted(clang_tidy.parents[1].glob("lib/libclang-cpp.so*"))
    tool_hashes = [hash_file(str(path)) for path in (Path(__file__), clang_tidy, *libraries)]
    keys = {}
    for source in sources:
        source_commands = [entry for entry in commands if entry["file"] == str(source)]
        if not source_commands or len(source_commands) != len(dependencies[str(source)]):
            continue
        paths = sorted({path for paths in dependencies[str(source)] for path in paths})
        directories = sorted({directory for path in paths for directory in list_parents(os.path.dirname(path))})
        configurations = list(filter(None, map(read_configuration, directories)))
        # HeaderFilterRegex is matched against absolute paths, so a directory name above the clone may select headers.
        filter_words = set(re.findall(r"\w+", " ".join(re.findall("HeaderFilterRegex.*", "".join(configurations)))))
        selecting_names = sorted(filter_words.intersection(build_directory.parts + SOURCE_DIRECTORY.parts))
        inputs = [json.dumps(source_commands), *(f"{path} {hash_file(path)}" for path in paths)]
        inputs = [
            text.replace(str(build_directory), "BUILD").replace(str(SOURCE_DIRECTORY), "SOURCE") for text in inputs
        ]
        description = json.dumps([tool_hashes, configurations, selecting_names, sorted(inputs)])
        keys[source] = hashlib.sha256(description.encode()).hexdigest()
    return keys


@functools.cache
def list_parents(directory: str) -> list[str]:
    return [directory, *map(str, Path(directory).parents)]


@functools.cache
def read_configuration(directory: str) -> str:
    path = Path(directory, ".clang-tidy")
    return path.read_text() if path.is_file() else ""


def check_source(clang_tidy: Path, build_directory: Path, source: Path) -> bool:
    command = [str(clang_tidy), "--quiet", "-p", str(build_directory), str(source)]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    if result.returncode != 0:
        print(f"{result.stdout}clang-tidy exited with status {result.returncode} for {source}", flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, required=True)
    parser.add_argument("--clang-tidy", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("sources", type=Path, nargs="+")
    options = parser.parse_args()
    clang_tidy = options.clang_tidy.resolve()
    build_directory = options.build_directory.resolve()
    sources = [source.resolve() for source in options.sources]

    keys = compute_keys(clang_tidy, build_directory, sources, options.jobs)
    unchecked = [source for source in sources if source not in keys or not (CACHE_DIRECTORY / keys[source]).exists()]
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(functools.partial(check_source, clang_tidy, build_directory), unchecked))
    passed = [source for source, has_passed in zip(unchecked, results, strict=True) if has_passed]

    # A file that was edited in the meantime may have been checked with other contents than its key describes.
    hash_file.cache_clear()
    read_configuration.cache_clear()
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    for source, key in compute_keys(clang_tidy, build_directory, passed, options.jobs).items():
        if key == keys.get(source):
            (CACHE_DIRECTORY / key).touch()
    failure_count = len(unchecked) - len(passed)
    print(f"clang-tidy: {len(sources)} files, {len(sources) - len(unchecked)} cached, {failure_count} with errors")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
