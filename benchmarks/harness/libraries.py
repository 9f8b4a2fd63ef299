"""How each library launches a job: Libra with its defaults, and each peer with its best known options."""

import os
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from .suites import Case


@dataclass(frozen=True)
class Launch:
    """The arguments of mpiexec, without the rank count, and the variables to set."""

    arguments: str = ""
    environment: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Library:
    """`installation` has the launcher, and `compiler_installation` the compiler wrappers."""

    name: str
    title: str
    installation: str
    compiler_installation: str
    version_prefix: str
    get_launch: Callable[[Path, Case], Launch]
    supports_tcp: bool = False

    @property
    def is_peer(self) -> bool:
        return self.compiler_installation != LIBRA


LIBRA = "libra"
BASELINE = "baseline"
OPEN_MPI_OPTIONS = "--allow-run-as-root --oversubscribe"


def count_cores() -> int:
    return len(os.sched_getaffinity(0))


def get_libra_launch(prefix: Path, case: Case) -> Launch:
    return Launch(f"--virtual-nodes {case.rank_count}" if case.uses_tcp else "")


def create_open_mpi_launch(case: Case, options: str) -> Launch:
    binding = "none" if case.is_threaded else "core:overload-allowed"
    yield_option = f"--mca mpi_yield_when_idle {int(case.rank_count > count_cores())}"
    return Launch(f"{OPEN_MPI_OPTIONS} --bind-to {binding} {yield_option} {options}")


def get_open_mpi_launch(prefix: Path, case: Case) -> Launch:
    layers = "self,tcp --mca btl_tcp_if_include lo" if case.uses_tcp else "self,sm --mca smsc ^cma"
    return create_open_mpi_launch(case, f"--mca pml ob1 --mca btl {layers}")


def get_open_mpi_ucx_launch(prefix: Path, case: Case) -> Launch:
    options = "--mca pml ucx --mca pml_ucx_tls any --mca pml_ucx_devices any -x UCX_TLS=posix,sysv,self"
    return create_open_mpi_launch(case, options)


def get_mpich_launch(prefix: Path, case: Case) -> Launch:
    environment = {"UCX_TLS": "self,posix", "LD_LIBRARY_PATH": str(prefix / "lib")}
    if case.rank_count > count_cores():
        environment["MPIR_CVAR_CH4_PROGRESS_THROTTLE"] = "1"
        environment["MPIR_CVAR_CH4_PROGRESS_THROTTLE_NO_PROGRESS_COUNT"] = "8"
    return Launch(f"-iface lo -bind-to {'none' if case.is_threaded else 'core'}", environment)


def get_intel_launch(prefix: Path, case: Case) -> Launch:
    environment = {"I_MPI_FABRICS": "shm", "I_MPI_ROOT": str(prefix), "LD_LIBRARY_PATH": str(prefix / "lib")}
    if case.rank_count > count_cores():
        environment |= {"I_MPI_THREAD_YIELD": "2", "I_MPI_SPIN_COUNT": "1"}
    return Launch("-iface lo -bootstrap fork", environment)


LIBRARIES = {
    library.name: library
    for library in (
        Library(LIBRA, "Libra", LIBRA, LIBRA, "Libra", get_libra_launch, supports_tcp=True),
        Library(BASELINE, "Baseline", BASELINE, LIBRA, "Libra", get_libra_launch, supports_tcp=True),
        Library("openmpi", "Open MPI", "openmpi", "openmpi", "Open MPI", get_open_mpi_launch, supports_tcp=True),
        Library("ompi-ucx", "Open MPI, UCX", "openmpi", "openmpi", "Open MPI", get_open_mpi_ucx_launch),
        Library("mpich", "MPICH", "mpich", "mpich", "MPICH", get_mpich_launch),
        Library("intel", "Intel MPI", "impi", "mpich", "Intel", get_intel_launch),
    )
}
