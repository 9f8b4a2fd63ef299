"""The benchmark cases, grouped in suites."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from enum import Enum

KIB = 1024
MIB = 1024 * KIB

SWEEP_BYTE_COUNTS = (0, 8, KIB, 32 * KIB, MIB, 64 * MIB)
SWEEP_JOB_BYTE_LIMIT = 512 * MIB
TRANSFERS = ["pingpong", "isend", "ssend", "bsend", "persistent", "self"]
# These differ from the transfers above only in their fixed costs.
SHORT_TRANSFERS = ["rsend", "wildcard", "test", "probe", "iprobe", "mprobe", "improbe"]
COMPLETIONS = ["wait", "waitall", "waitany", "waitsome", "testall", "testany", "testsome"]
LOCAL_CALLS = [
    "rank_query",
    "wtime",
    "attribute",
    "cart_queries",
    "dims_create:4096",
    "empty_iprobe",
    "empty_test",
    "cancel",
]
TYPE_CONSTRUCTORS = ["contiguous", "vector", "subarray", "darray", "indexed", "indexed_block", "struct"]
FORTRAN_PROGRAMS = {"mpif_benchmark": "mpif:", "f08_benchmark": "f08:"}
LAYOUTS = ["column", "rows", "indexed", "struct"]
SINGLE_BLOCK_COLLECTIVES = ["bcast", "reduce", "allreduce", "scan", "exscan"]
EXCHANGES = ["allgather", "allgatherv", "alltoall", "alltoallv", "alltoallw"]
BLOCK_PER_RANK_COLLECTIVES = ["gather", "gatherv", "scatter", "scatterv", "reduce_scatter", "reduce_scatter_block"]
BURSTS = [
    *(f"funnel:256:2000:{order}" for order in ("ranks", "rows", "any")),
    *("funnel:32768:20:ranks", "funnel:1048584:2:ranks"),
    *("burst:1024:1000", "burst:1024:10000", "burst:51200:100", "burst:1048584:2"),
]
NEIGHBOR_COUNT = 6
FILE_SIZE_MIB = 400
CONSTRUCTORS = [
    *(f"comm_{name}" for name in ("dup", "idup", "split", "split_type", "create", "create_group")),
    *("cart_create", "cart_sub", "graph_create", "dist_graph_create", "dist_graph_create_adjacent", "intercomm_merge"),
]
CHECKPOINT_METRICS = ["memcpy_ms", "stall_ms", "background_ms", "save_ms", "restore_ms"]
CHECKPOINT_STEP_METRICS = ["mean_us", "saving_mean_us", "saving_p99_us"]


class Transport(Enum):
    SHARED_MEMORY = "shm"
    TCP = "tcp"
    DELAYED_TCP = "delay"


@dataclass(frozen=True)
class Case:
    """One row of a table. Lower values of `metric` are better. Cases that differ only in `specification` and
    `metric` share a job, so `batch` separates those that must not."""

    specification: str
    rank_count: int
    metric: str = "mean_us"
    transport: Transport = Transport.SHARED_MEMORY
    batch: str = ""
    program: str = "mpi_benchmark"
    uses_checkpoints: bool = False

    @property
    def name(self) -> str:
        prefix = f"{self.transport.value}:" if self.uses_tcp else FORTRAN_PROGRAMS.get(self.program, "")
        suffix = f"/{self.metric.rpartition('_')[0]}" if self.uses_checkpoints or self.metric == "receive_ms" else ""
        return f"{prefix}{self.specification}{suffix}@{self.rank_count}"

    @property
    def uses_tcp(self) -> bool:
        return self.transport is not Transport.SHARED_MEMORY

    @property
    def is_fortran(self) -> bool:
        return self.program in FORTRAN_PROGRAMS

    @property
    def is_threaded(self) -> bool:
        return self.specification.startswith("threads")

    @property
    def unit(self) -> str:
        return self.metric.rpartition("_")[2].replace("mib", "MiB")


@dataclass(frozen=True)
class Scale:
    """Empty `rank_counts` select each suite's own."""

    rank_counts: Sequence[int]
    state_byte_count: int


def list_halo_cases(scale: Scale) -> Iterator[Case]:
    for rank_count in scale.rank_counts or (8, 32, 256):
        yield from (Case(f"halo:{variant}", rank_count) for variant in ("small", "juno", "datatype"))


def list_tcp_cases(scale: Scale) -> Iterator[Case]:
    yield Case("pingpong:8", 2, transport=Transport.TCP)
    for rank_count in scale.rank_counts or (32,):
        yield from (Case(f"halo:{variant}", rank_count, transport=Transport.TCP) for variant in ("small", "juno"))


def list_burst_cases(scale: Scale) -> Iterator[Case]:
    """Each case has its own job, since it would otherwise inherit the credit of the previous one."""
    for rank_count in scale.rank_counts or (16,):
        for transport in Transport:
            yield from (Case(name, rank_count, transport=transport, batch=name) for name in BURSTS)


def list_delay_cases(scale: Scale) -> Iterator[Case]:
    yield Case("pingpong:8", 2, transport=Transport.DELAYED_TCP)
    for rank_count in scale.rank_counts or (8,):
        for name in ("halo:small", "halo:juno", "solver", "allreduce:8", "bcast:8", "alltoall:136", "gatherv:13600"):
            yield Case(name, rank_count, transport=Transport.DELAYED_TCP)
        for name in ("funnel:256:2000:ranks", "burst:1024:1000", "burst:51200:100"):
            yield Case(name, rank_count, transport=Transport.DELAYED_TCP, batch=name)


def add_delay(cases: Iterable[Case]) -> list[Case]:
    """Leaves out the checkpoint, start-up and Fortran cases."""
    movable_cases = (case for case in cases if case.program == "mpi_benchmark" and not case.uses_checkpoints)
    return list(dict.fromkeys(replace(case, transport=Transport.DELAYED_TCP) for case in movable_cases))


def list_interference_cases(scale: Scale) -> Iterator[Case]:
    for rank_count in scale.rank_counts or (8,):
        for transport in (Transport.SHARED_MEMORY, Transport.TCP):
            yield from (
                Case(f"interference:{name}", rank_count, "work_percent", transport) for name in ("small", "juno")
            )


def list_operation_cases(scale: Scale) -> Iterator[Case]:
    yield from (Case(f"pingpong:{byte_count}", 2) for byte_count in (8, 32 * KIB, MIB))
    yield Case("rate", 2, "message_ns")
    for queue in ("posted", "unexpected", "posted:wildcard", "unexpected:wildcard"):
        yield Case(f"match:10000:{queue}", 2, "match_ns")
    yield from (Case("allreduce:8", rank_count) for rank_count in scale.rank_counts or (8, 32, 256))
    for rank_count in scale.rank_counts or (32,):
        yield from (Case(f"{name}:{MIB}", rank_count) for name in ("allreduce", "bcast"))


def list_resource_cases(scale: Scale) -> Iterator[Case]:
    for rank_count in scale.rank_counts or (256,):
        yield Case(f"incast:{KIB}:2000", rank_count, "growth_mib", batch="incast")
        yield Case(f"incast:{KIB}:2000", rank_count, "receive_ms", batch="incast")
        yield Case("memory", rank_count, "pss_mib", batch="memory", program="startup_benchmark")
    for rank_count in scale.rank_counts or (32, 256, 1024):
        yield Case("startup", rank_count, "job_ms", batch="startup", program="startup_benchmark")


def list_workload_cases(scale: Scale) -> Iterator[Case]:
    for rank_count in scale.rank_counts or (24, 128):
        yield from (Case(name, rank_count) for name in ("tiles", "solver", "fields", "output"))


def list_file_cases(scale: Scale) -> Iterator[Case]:
    for sizes in ("64:64", f"{4 * MIB}:8", f"{4 * MIB}:512"):
        yield from (Case(f"file_ranges:{sizes}:{form}", 2) for form in ("collective", "independent"))
    for rank_count in scale.rank_counts or (24, 1024):
        for name in ("file_write", "file_read"):
            for pattern in ("plain", "field", "pieces"):
                yield Case(f"{name}:{pattern}:{FILE_SIZE_MIB}", rank_count, "access_ms", batch=f"{name}:{pattern}")


def list_window_cases(scale: Scale) -> Iterator[Case]:
    pair_names = [
        *(f"{name}:{size}" for name in ("put", "get", "accumulate") for size in (8, 32 * KIB, 4 * MIB)),
        *(f"put_strided:{32 * KIB}", "put_burst:8", f"put_burst:{4 * KIB}", "fetch_add", "swap", "lock"),
        "busy_target",
    ]
    group_names = [*(f"{name}:{size}" for name in ("fence", "pscw") for size in (8, 32 * KIB)), "lock", "creation"]
    for transport in (Transport.SHARED_MEMORY, Transport.TCP):
        # Open MPI shares an allocated window among the ranks of a host, whatever the transport.
        for kind in ("allocate", "create") if transport is Transport.SHARED_MEMORY else ("create",):
            yield from (Case(f"win_{name}:{kind}", 2, transport=transport) for name in pair_names)
            for rank_count in scale.rank_counts or (16,):
                yield from (Case(f"win_{name}:{kind}", rank_count, transport=transport) for name in group_names)


def list_size_cases(name: str, rank_count: int, block_count: int = 1, variant: str = "") -> Iterator[Case]:
    """Reduces the largest sizes so that a buffer of `block_count` blocks fits the limits per rank and per job."""
    limit = min(SWEEP_BYTE_COUNTS[-1], SWEEP_JOB_BYTE_LIMIT // rank_count) // block_count // 8 * 8
    for byte_count in sorted({min(byte_count, limit) for byte_count in SWEEP_BYTE_COUNTS}):
        batch = "large" if byte_count * block_count > MIB else "small"
        yield Case(f"{name}:{byte_count}:{variant}".rstrip(":"), rank_count, batch=batch)


def list_collective_cases(rank_count: int) -> Iterator[Case]:
    block_counts = dict.fromkeys(SINGLE_BLOCK_COLLECTIVES, 1)
    block_counts |= dict.fromkeys(BLOCK_PER_RANK_COLLECTIVES + EXCHANGES, rank_count)
    block_counts |= {f"neighbor_{name}": NEIGHBOR_COUNT for name in EXCHANGES}
    yield Case("barrier:0", rank_count, batch="small")
    for name, block_count in block_counts.items():
        yield from list_size_cases(name, rank_count, block_count)
    for form in ("nonblocking", "persistent"):
        yield Case(f"barrier:0:{form}", rank_count, batch=form)
        for name, block_count in block_counts.items():
            cases = list(list_size_cases(name, rank_count, block_count, form))
            yield from (replace(case, batch=form) for case in cases[1:4:2])  # 8 B and 32 KiB


def list_transfer_cases() -> Iterator[Case]:
    for name in TRANSFERS:
        yield from list_size_cases(name, 2)
    for name in SHORT_TRANSFERS:
        yield from (Case(f"{name}:{byte_count}", 2, batch="small") for byte_count in (8, 32 * KIB, MIB))
    yield from (Case(f"partitioned:{byte_count}", 2, batch="partitioned") for byte_count in SWEEP_BYTE_COUNTS[1:])
    for count in (4, 256):
        yield from (Case(f"{name}:{count}", 2, batch="small") for name in COMPLETIONS)
        yield Case(f"waitall:{count}:persistent", 2, batch="small")
    for thread_count in (1, 2, 8):
        yield from (Case(f"threads:{byte_count}:{thread_count}", 2, batch="threads") for byte_count in (8, 32 * KIB))


def list_datatype_cases() -> Iterator[Case]:
    for name in TYPE_CONSTRUCTORS:
        yield from (Case(f"type_{name}:{count}", 2, batch="small") for count in (4, 10_000))
    for layout in LAYOUTS:
        for name in ("typed", "pack"):
            yield from list_size_cases(name, 2, variant=layout)
        yield Case(f"commit:{KIB}:{layout}", 2, batch="small")


def list_sweep_cases(scale: Scale) -> Iterator[Case]:
    yield from list_transfer_cases()
    yield from list_datatype_cases()
    yield from (Case(name, 2, batch="small") for name in LOCAL_CALLS)
    for rank_count in scale.rank_counts or (32,):
        yield from list_size_cases("sendrecv", rank_count)
        yield from list_size_cases("sendrecv_replace", rank_count)
        yield from list_collective_cases(rank_count)
        yield from (Case(name, rank_count, batch="constructors") for name in [*CONSTRUCTORS, "groups"])


def list_fortran_cases(scale: Scale) -> Iterator[Case]:
    cases = [*list_size_cases("pingpong", 2), Case("waitall:4", 2), Case("waitall:256", 2)]
    for layout in ("column", "rows"):
        cases += list(list_size_cases("section", 2, variant=layout))[2:5]  # 1 KiB to 1 MiB
    for rank_count in scale.rank_counts or (32,):
        cases += (Case(f"halo:{variant}", rank_count) for variant in ("small", "juno", "sections"))
        cases += (Case(f"allreduce:{byte_count}", rank_count) for byte_count in (8, 32 * KIB))
    return (replace(case, program=program, batch="") for program in FORTRAN_PROGRAMS for case in cases)


def list_checkpoint_cases(scale: Scale) -> Iterator[Case]:
    for rank_count in scale.rank_counts or (8,):
        for metric in CHECKPOINT_METRICS + CHECKPOINT_STEP_METRICS:
            yield Case(f"checkpoint:{scale.state_byte_count}", rank_count, metric, batch="save", uses_checkpoints=True)
        yield Case(
            f"recovery:{scale.state_byte_count}", rank_count, "recovery_ms", batch="crash", uses_checkpoints=True
        )


# Suites of many short cases, which are listed by ascending ratio and do not repeat the slowest peers.
SWEEP_SUITES = ("sweep", "fortran")
SUITES = {
    "halo": list_halo_cases,
    "workloads": list_workload_cases,
    "tcp": list_tcp_cases,
    "delay": list_delay_cases,
    "bursts": list_burst_cases,
    "interference": list_interference_cases,
    "operations": list_operation_cases,
    "resources": list_resource_cases,
    "files": list_file_cases,
    "windows": list_window_cases,
    "sweep": list_sweep_cases,
    "fortran": list_fortran_cases,
    "checkpoint": list_checkpoint_cases,
}
