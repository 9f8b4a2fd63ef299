"""Exit handlers and the destructors of static and thread_local objects may call MPI."""

import os

import pytest

from support.paths import BUILD_DIRECTORY, get_program_path
from support.toolchain import run_checked

# glibc then reuses freed memory for allocations of any size.
ALLOCATOR_SETTINGS = {"GLIBC_TUNABLES": "glibc.malloc.tcache_count=0"}


@pytest.mark.parametrize("node_count", [1, 2])
@pytest.mark.parametrize("caller", ["handler", "static", "thread_local"])
def test_calls_and_finalize_work_at_exit(runner, caller, node_count):
    command = "-n", 4, "--virtual-nodes", node_count, get_program_path("calls_at_exit"), caller
    # Ranks that share a core sleep in a wait instead of polling.
    one_core = {max(os.sched_getaffinity(0))}
    result = runner.run_mpiexec(
        *command, environment=ALLOCATOR_SETTINGS, preexec_fn=lambda: os.sched_setaffinity(0, one_core)
    )
    assert (result.exit_status, result.stdout, result.stderr) == (0, "finalized\n" * 4, "")


def test_library_registers_no_destructor(runner):
    library = BUILD_DIRECTORY / "lib" / "libmpi_abi.so.1"
    imports = run_checked(runner, "nm", "-D", "--undefined-only", "--format=just-symbols", library).split()
    assert any(symbol.startswith("memcpy") for symbol in imports)
    # Compilers call __cxa_atexit and __cxa_thread_atexit. This one only blocks the polls of the progress thread.
    assert [symbol.partition("@")[0] for symbol in imports if "atexit" in symbol] == ["__cxa_thread_atexit_impl"]
