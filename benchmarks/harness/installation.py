"""Installs the peers and builds the benchmark programs against each library."""

import os
import shutil
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from .errors import HarnessError

PROGRAM_SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "mpi"
PEER_PACKAGES = {"mpich": "mpich=5.0.2", "openmpi": "openmpi=5.0.11", "impi": "impi_rt=2021.17.0"}
# conda-forge's wrappers default to its own compilers, which would give each library different code.
COMPILER_VARIABLES = {
    f"{library}_{language}": compiler
    for library in ("MPICH", "OMPI")
    for language, compiler in (("CC", "gcc"), ("CXX", "g++"), ("FC", "gfortran"))
}


def run_setup_command(command: Sequence[object]) -> None:
    arguments = [str(argument) for argument in command]
    result = subprocess.run(arguments, env=os.environ | COMPILER_VARIABLES, capture_output=True, text=True)
    if result.returncode != 0:
        output = result.stdout + result.stderr
        raise HarnessError(f"'{' '.join(arguments)}' exited with status {result.returncode}:\n{output}")


def ensure_installed(installation: str, prefix: Path) -> None:
    """Installs a peer that is missing from `prefix`."""
    if (prefix / "bin" / "mpiexec").exists():
        return
    package = PEER_PACKAGES.get(installation)
    if package is None:
        raise HarnessError(f"{prefix} has no bin/mpiexec; build Libra there first")
    if shutil.which("micromamba") is None:
        raise HarnessError(
            f"{prefix} has no bin/mpiexec, and micromamba is not on PATH to install {package}. Install micromamba "
            "(https://mamba.readthedocs.io), name existing installations with --peers, or pass --libraries libra"
        )
    print(f"installing {package} in {prefix}", file=sys.stderr)
    run_setup_command(["micromamba", "create", "--yes", "--prefix", prefix, "--channel", "conda-forge", package])


def build_programs(prefix: Path, build_directory: Path, needs_fortran: bool) -> Path:
    """Builds with the compiler wrappers in `prefix`, and returns the directory of the executables."""
    compilers = [f"-DCMAKE_C_COMPILER={prefix}/bin/mpicc", f"-DCMAKE_CXX_COMPILER={prefix}/bin/mpicxx"]
    if needs_fortran:
        if not (prefix / "bin" / "mpifort").exists():
            raise HarnessError(f"{prefix} has no bin/mpifort, which the Fortran cases need")
        compilers.append(f"-DCMAKE_Fortran_COMPILER={prefix}/bin/mpifort")
    run_setup_command(["cmake", "-S", PROGRAM_SOURCE_DIRECTORY, "-B", build_directory, "-G", "Ninja", *compilers])
    run_setup_command(["cmake", "--build", build_directory])
    return build_directory / "bin"
