"""How each library launches a job: Libra with its defaults, and each peer with its best known options."""

import os
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from .suites import Transport


@dataclass(frozen=True)
class Launch:
    """The arguments of mpiexec, without the rank count, and the variables to set."""

    arguments: str = ""
    environment: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Library:
    """`installation` has the launcher, and `compiler_installation` the compiler wrappers."""

    name: str
    installation: str
    compiler_installation: str
    version_prefix: str
    get_launch: Callable[[Path, int, Transport], Launch]
    supports_tcp: bool = False

    @property
    def is_peer(self) -> bool:
        return self.compiler_installation != LIBRA


LIBRA = "libra"
BASELINE = "baseline"
OPEN_MPI_OPTIONS = "--allow-run-as-root --oversubscribe --bind-to core:overload-allowed"


def count_cores() -> int:
    return len(os.sched_getaffinity(0))


def get_libra_launch(prefix: Path, rank_count: int, transport: Transport) -> Launch:
    return Launch(f"--virtual-nodes {rank_count}" if transport is Transport.TCP else "")


def create_open_mpi_launch(rank_count: int, options: str) -> Launch:
    return Launch(f"{OPEN_MPI_OPTIONS} --mca mpi_yield_when_idle {int(rank_count > count_cores())} {options}")


def get_open_mpi_launch(prefix: Path, rank_count: int, transport: Transport) -> Launch:
    layers = "self,tcp --mca btl_tcp_if_include lo" if transport is Transport.TCP else "self,sm --mca smsc ^cma"
    return create_open_mpi_launch(rank_count, f"--mca pml ob1 --mca btl {layers}")


def get_open_mpi_ucx_launch(prefix: Path, rank_count: int, transport: Transport) -> Launch:
    options = "--mca pml ucx --mca pml_ucx_tls any --mca pml_ucx_devices any -x UCX_TLS=posix,sysv,self"
    return create_open_mpi_launch(rank_count, options)


def get_mpich_launch(prefix: Path, rank_count: int, transport: Transport) -> Launch:
    environment = {"UCX_TLS": "self,posix", "LD_LIBRARY_PATH": str(prefix / "lib")}
    if rank_count > count_cores():
        environment["MPIR_CVAR_CH4_PROGRESS_THROTTLE"] = "1"
        environment["MPIR_CVAR_CH4_PROGRESS_THROTTLE_NO_PROGRESS_COUNT"] = "8"
    return Launch("-iface lo -bind-to core", environment)


def get_intel_launch(prefix: Path, rank_count: int, transport: Transport) -> Launch:
    environment = {"I_MPI_FABRICS": "shm", "I_MPI_ROOT": str(prefix), "LD_LIBRARY_PATH": str(prefix / "lib")}
    if rank_count > count_cores():
        environment |= {"I_MPI_THREAD_YIELD": "2", "I_MPI_SPIN_COUNT": "1"}
    return Launch("-iface lo -bootstrap fork", environment)


LIBRARIES = {
    library.name: library
    for library in (
        Library(LIBRA, LIBRA, LIBRA, "Libra", get_libra_launch, supports_tcp=True),
        Library(BASELINE, BASELINE, LIBRA, "Libra", get_libra_launch, supports_tcp=True),
        Library("openmpi", "openmpi", "openmpi", "Open MPI", get_open_mpi_launch, supports_tcp=True),
        Library("ompi-ucx", "openmpi", "openmpi", "Open MPI", get_open_mpi_ucx_launch),
        Library("mpich", "mpich", "mpich", "MPICH", get_mpich_launch),
        Library("intel", "impi", "mpich", "Intel", get_intel_launch),
    )
}
