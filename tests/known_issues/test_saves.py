"""Open bugs of saves and restores."""

import pytest

from support.checkpoint_commands import CommandJob, list_results


@pytest.fixture
def job(runner, tmp_path):
    return CommandJob(runner, tmp_path / "checkpoints")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a save cannot reach the buffer of a C++ stream")
def test_a_save_holds_the_buffer_of_a_cpp_stream(job):
    """known_k10_cpp_stream_missing_from_save"""
    job.collect_output("directory", "cpp-open=series", "cpp-print=saved", "save=1")
    assert job.collect_output("directory", "shell=cat series", resume=True) == "saved"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a region is registered by its address")
def test_a_save_follows_a_swapped_pointer(job):
    """known_k15_pointer_swap_saves_previous_step"""
    job.collect_output("register", "register-half", "set=a", "swap", "set=b", "save=1")
    output = job.collect_output("register", "register-half", "restore", "get", resume=True)
    assert list_results(output)[-1] == f"get {ord('b')}"
