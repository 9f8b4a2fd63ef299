"""Open bugs of saves and restores."""

import pytest

from support.buffered_files import query_package_options, repeat_failed_python_save, save_from_cpp
from support.checkpoint_commands import CommandJob, list_results
from support.known_issues import require_setup
from support.paths import get_program_path, is_sanitized_build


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


@pytest.mark.skipif(is_sanitized_build(), reason="the interpreter cannot load a sanitized library")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Python drops the text that it could not pass on")
def test_a_failed_save_leaves_a_python_text_file_intact(runner, tmp_path):
    with require_setup():
        result = repeat_failed_python_save(runner, tmp_path, 6000)
    assert result.startswith("repeated True 6000\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a date in the file looks like any other change")
def test_an_unused_netcdf_file_with_a_date_may_be_created_before_the_restore(runner, tmp_path):
    """unused_hdf5_file_created_before_restore_fails_restart"""
    statements = """
        int file, found;
        int64_t step;
        const double date = std::chrono::system_clock::now().time_since_epoch().count();
        nc_create("data", NC_CLOBBER, &file);
        nc_put_att_double(file, NC_GLOBAL, "date", NC_DOUBLE, 1, &date);
        nc_enddef(file);
        MPIX_Checkpoint_restore(&step, &found);
        MPIX_Checkpoint_save(step + 1);
        nc_close(file);"""
    options = query_package_options(runner, "netcdf")
    with require_setup():
        save_from_cpp(runner, tmp_path, statements, *options, includes="#include <netcdf.h>")
    assert runner.run_mpiexec("--checkpoint-dir", tmp_path / "saves", "--resume", tmp_path / "model").exit_status == 0


BLOCKING_WRITE_SOURCE = """
#include <sys/syscall.h>
#include <atomic>
#include <cstring>
std::atomic<bool> is_written, is_saved;
extern "C" ssize_t write(int descriptor, const void* bytes, size_t byte_count) {
  const ssize_t result = syscall(SYS_write, descriptor, bytes, byte_count);
  if (byte_count != 6 || memcmp(bytes, "record", 6) != 0 || is_written.exchange(true)) return result;
  while (!is_saved) usleep(100000);
  return result;
}
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a blocked thread counts as outside its flush")
def test_a_flush_that_blocks_after_its_write_is_not_saved_twice(runner, tmp_path):
    statements = """
        std::ofstream file("data");
        std::thread writer([&] { file << "record" << std::flush; });
        while (!is_written) usleep(1000);
        MPIX_Checkpoint_save(1);
        is_saved = true;
        writer.join();"""
    with require_setup():
        contents, _ = save_from_cpp(runner, tmp_path, statements, includes=BLOCKING_WRITE_SOURCE)
    assert contents == b"record"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the message has overwritten bytes that the save needs")
def test_a_receive_into_a_region_may_be_posted_before_an_isave(runner, tmp_path):
    options = ["-n", 2, "--checkpoint-dir", tmp_path / "checkpoints"]
    result = runner.run_mpiexec(*options, get_program_path("later_message"), "registered", 1)
    with require_setup():
        assert result.exit_status == 0 or "a message crosses the save" in result.stderr, result
    assert result.exit_status == 0
