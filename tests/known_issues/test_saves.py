"""Open bugs of saves and restores."""

import pytest

from support.buffered_files import save_from_cpp
from support.checkpoint_commands import CommandJob, list_results


@pytest.fixture
def job(runner, tmp_path):
    return CommandJob(runner, tmp_path / "checkpoints")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a region is registered by its address")
def test_a_save_follows_a_swapped_pointer(job):
    """known_k15_pointer_swap_saves_previous_step"""
    job.collect_output("register", "register-half", "set=a", "swap", "set=b", "save=1")
    output = job.collect_output("register", "register-half", "restore", "get", resume=True)
    assert list_results(output)[-1] == f"get {ord('b')}"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing leads from a descriptor to such a buffer")
def test_a_save_holds_a_buffer_of_the_program(runner, tmp_path):
    statements = 'gzputs(gzopen("data", "wT"), "saved"); MPIX_Checkpoint_save(1); MPI_Finalize(); _exit(0);'
    assert save_from_cpp(runner, tmp_path, statements, "-lz", includes="#include <zlib.h>")[0] == b"saved"
