"""Locations in the build tree, which LIBRA_BUILD_DIR selects."""

import os
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("LIBRA_BUILD_DIR", SOURCE_DIRECTORY / "build")).resolve()


def get_tool_path(name: str) -> Path:
    """Returns the path of an installed command, such as mpiexec or coastal_model."""
    return BUILD_DIRECTORY / "bin" / name


def get_program_path(name: str) -> Path:
    """Returns the path of the program built from tests/programs/NAME.c or NAME.cpp."""
    return BUILD_DIRECTORY / "tests" / "bin" / name


def is_sanitized_build() -> bool:
    cache = BUILD_DIRECTORY / "CMakeCache.txt"
    return cache.exists() and "LIBRA_SANITIZERS:STRING=\n" not in cache.read_text()
