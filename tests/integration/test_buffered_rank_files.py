"""Saves of rank files whose data is still in a buffer of C++, Python, HDF5 or NetCDF."""

import sys

import pytest

from support.buffered_files import IDLE_THREAD, build_cpp_program, query_package_options, save_data_file, save_from_cpp
from support.checkpoint_commands import CommandJob
from support.paths import get_tool_path, is_sanitized_build
from support.toolchain import run_checked

# Like an idle thread of OpenMP with an active wait policy.
SPINNING_THREAD = 'std::thread([] { write(2, "", 0); for (volatile int value = 0;;) value = 1; }).detach();'
STREAM_CASES = {
    "moved": (
        """std::vector<std::ofstream> files;
        files.emplace_back("data") << "one ";
        MPIX_Checkpoint_save(1);
        files.resize(1000);
        files[0] << "two";
        MPIX_Checkpoint_save(2);
        files[0] << " three";
        assert(files[0].tellp() == 13);""",
        b"one two",
    ),
    "append": (
        """std::ofstream("data") << "one ";
        assert(link("data", "alias") == 0);
        std::ofstream file("data", std::ios::app);
        file << "two";
        MPIX_Checkpoint_save(1);""",
        b"one two",
    ),
    "hole": (
        """std::ofstream file("data");
        file.seekp(1 << 20) << "end";
        file.seekp(1 << 19) << "middle";
        MPIX_Checkpoint_save(1);""",
        bytes(1 << 19) + b"middle".ljust(1 << 19, b"\0") + b"end",
    ),
    "past_end": ('std::ofstream file("data"); file.seekp(3) << "end"; MPIX_Checkpoint_save(1);', b"\0\0\0end"),
    "unlinked_name": (
        """std::ofstream file("old");
        file << "saved";
        assert(link("old", "data") == 0 && unlink("old") == 0);
        MPIX_Checkpoint_save(1);""",
        b"saved",
    ),
    "three_streams": (
        """std::ofstream first("data"), second("data"), third("data");
        first.seekp(8) << "three";
        second << "one";
        third.seekp(4) << "two";
        MPIX_Checkpoint_save(1);""",
        b"one\0two\0three",
    ),
    "three_appending_streams": (
        """std::vector<std::ofstream> files;
        for (int index = 0; index < 3; ++index) files.emplace_back("data", std::ios::app) << "line ";
        MPIX_Checkpoint_save(1);""",
        b"line line line ",
    ),
    "unsynchronized_cout": (
        """assert(freopen("data", "w", stdout));
        std::ios::sync_with_stdio(false);
        printf("one ");
        std::cout << "two";
        MPIX_Checkpoint_save(1);""",
        b"one two",
    ),
}

# The first write of "record" stores its bytes, and then stays in the kernel for 0.5 s of CPU time, or until the
# save has ended.
SLOW_WRITE_SOURCE = """
#include <sys/resource.h>
#include <sys/syscall.h>
#include <atomic>
#include <cstring>
std::atomic<bool> is_written, is_saved;
char random_bytes[4 << 20];
extern "C" ssize_t write(int descriptor, const void* bytes, size_t byte_count) {
  const ssize_t result = syscall(SYS_write, descriptor, bytes, byte_count);
  if (byte_count != 6 || memcmp(bytes, "record", 6) != 0 || is_written) return result;
  memset(random_bytes, 1, sizeof random_bytes);  // A page fault could block getrandom, and a flush never blocks here.
  rusage start_usage{}, end_usage{};
  getrusage(RUSAGE_THREAD, &start_usage);
  is_written = true;
  for (timespec time{}; !is_saved && time.tv_sec == 0 && time.tv_nsec < 500'000'000;) {
    syscall(SYS_getrandom, random_bytes, sizeof random_bytes, 0);
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  }
  getrusage(RUSAGE_THREAD, &end_usage);
  if (end_usage.ru_nvcsw != start_usage.ru_nvcsw) syscall(SYS_write, 2, "blocked\\n", 8);
  return result;
}
"""

# It prints how many MiB the rank has read, which includes a search of its memory.
UNUSED_STREAM_SOURCE = """
#include <mpix.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
char array[256 << 20];
int main(void) {
  char directory[4096];
  long byte_count = -1;
  MPI_Init(NULL, NULL);
  MPIX_Checkpoint_get_directory(directory, sizeof directory);
  memset(array, 1, sizeof array);
  if (chdir(directory) != 0 || !fopen("data", "w")) return 1;
  MPIX_Checkpoint_save(1);
  if (fscanf(fopen("/proc/self/io", "r"), "rchar: %ld", &byte_count) != 1) return 1;
  printf("%ld", byte_count >> 20);
  return MPI_Finalize();
}
"""

PYTHON_SOURCE = """
import ctypes, os, sys
mpi = ctypes.CDLL(sys.argv[1])
mpi.MPI_Init(None, None)
directory = ctypes.create_string_buffer(4096)
mpi.MPIX_Checkpoint_get_directory(directory, 4096)
os.chdir(directory.value)
with open("data", sys.argv[2]) as file:
    file.write(b"saved" if "b" in sys.argv[2] else "saved")
    mpi.MPIX_Checkpoint_save(ctypes.c_int64(1))
mpi.MPI_Finalize()
"""
PYTHON_THREAD_SOURCE = """
import os, sys, threading
def create_tuples():
    while True:
        tuple(index for index in range(1000))
objects = [[] for _ in range(1_000_000)]
sys.setswitchinterval(1e-4)
threading.excepthook = lambda arguments: os._exit(9)
threading.Thread(target=create_tuples, daemon=True).start()
"""


def test_a_save_holds_the_buffer_of_a_cpp_stream(runner, tmp_path):
    job = CommandJob(runner, tmp_path)
    job.collect_output("directory", "cpp-open=series", "cpp-print=saved", "save=1")
    assert job.collect_output("directory", "shell=cat series", resume=True) == "saved"


def test_a_restore_rolls_back_the_buffer_of_a_cpp_stream(runner, tmp_path):
    commands = ["cpp-open=series", "cpp-print=1", "save=1", "cpp-print=2", "restore", "cpp-print=3", "save=2"]
    job = CommandJob(runner, tmp_path)
    job.collect_output("directory", *commands)
    assert job.collect_output("directory", "shell=cat series", resume=True) == "13"


@pytest.mark.parametrize("prefix", ["", IDLE_THREAD, SPINNING_THREAD], ids=["one_thread", "two_threads", "spinning"])
@pytest.mark.parametrize("case", STREAM_CASES)
def test_a_cpp_buffer_is_saved_at_its_offset(runner, tmp_path, case, prefix):
    statements, expected = STREAM_CASES[case]
    assert save_from_cpp(runner, tmp_path, prefix + statements) == (expected, "")


def test_a_flush_in_another_thread_is_not_saved_twice(runner, tmp_path):
    statements = """
        std::ofstream file("data");
        std::thread writer([&] { file << "record" << std::flush; });
        while (!is_written) usleep(1000);
        MPIX_Checkpoint_save(1);
        is_saved = true;
        writer.join();"""
    contents, stderr = save_from_cpp(runner, tmp_path, statements, includes=SLOW_WRITE_SOURCE)
    if stderr == "blocked\n":
        pytest.skip("the kernel has blocked the writer, as for a page migration; a known issue covers that")
    assert (contents, stderr) == (b"record", "")


@pytest.mark.parametrize(
    "call", ['write(descriptor, "", 0)', "read(descriptor, bytes.data(), bytes.size())"], ids=["write", "read"]
)
def test_a_cpp_buffer_is_saved_while_a_thread_uses_another_file(runner, tmp_path, call):
    statements = f"""
        std::thread([] {{
          static std::vector<char>& bytes = *new std::vector<char>(16 << 20);
          for (const int descriptor = open("/dev/zero", O_RDWR);;) assert({call} >= 0);
        }}).detach();
        std::ofstream file("data");
        file << "saved";
        MPIX_Checkpoint_save(1);"""
    assert save_from_cpp(runner, tmp_path, statements, includes="#include <fcntl.h>") == (b"saved", "")


def test_a_cpp_buffer_that_cannot_be_copied_fails_the_save(runner, tmp_path):
    statements = 'std::wofstream file("data"); file << L"omitted"; MPIX_Checkpoint_save(1);'
    build_cpp_program(runner, tmp_path, IDLE_THREAD + statements)
    result = runner.run_mpiexec("--checkpoint-dir", tmp_path / "saves", tmp_path / "model")
    assert result.exit_status == 1 and "/data because its C++ stream has no lock" in result.stderr, result


def test_a_cpp_stream_is_found_after_an_unused_c_stream_of_its_file(runner, tmp_path):
    statements = """
        FILE* unused_file = fopen("data", "w");
        MPIX_Checkpoint_save(1);
        fclose(unused_file);
        std::ofstream file("data");
        file << "saved";
        MPIX_Checkpoint_save(2);"""
    assert save_from_cpp(runner, tmp_path, statements) == (b"saved", "")


def test_a_cpp_buffer_is_saved_after_the_main_thread_has_exited(runner, tmp_path):
    statements = """
        std::thread([main_thread = pthread_self()] {
          pthread_join(main_thread, nullptr);
          std::ofstream file("data");
          file << "saved";
          MPIX_Checkpoint_save(1);
          _exit(MPI_Finalize());
        }).detach();
        pthread_exit(nullptr);"""
    assert save_from_cpp(runner, tmp_path, statements) == (b"saved", "")


def test_a_pending_write_past_the_end_leaves_a_hole(runner, tmp_path):
    statements = 'std::ofstream file("data"); file.seekp(1 << 24).put(1); MPIX_Checkpoint_save(1);'
    assert save_from_cpp(runner, tmp_path, IDLE_THREAD + statements) == (bytes(1 << 24) + b"\1", "")
    assert (tmp_path / "copy/rank-0/files/data").stat().st_blocks < 4096


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer needs the shared libstdc++")
def test_a_wide_stream_of_a_static_libstdcxx_is_saved(runner, tmp_path):
    statements = 'std::wofstream file("data"); file << L"saved"; MPIX_Checkpoint_save(1);'
    assert save_from_cpp(runner, tmp_path, statements, "-static-libstdc++", "-s") == (b"saved", "")


@pytest.mark.skipif(is_sanitized_build(), reason="the interpreter cannot load a sanitized library")
@pytest.mark.parametrize("mode", ["w", "ab", "w+b"])
def test_a_save_holds_the_buffer_of_a_python_file(runner, tmp_path, mode):
    library = get_tool_path("mpiexec").parent.parent / "lib/libmpi_abi.so.1"
    assert save_data_file(runner, tmp_path, sys.executable, "-c", PYTHON_SOURCE, library, mode)[0] == b"saved"


@pytest.mark.skipif(is_sanitized_build(), reason="the interpreter cannot load a sanitized library")
def test_a_save_does_not_break_the_tuple_of_another_python_thread(runner, tmp_path):
    library = get_tool_path("mpiexec").parent.parent / "lib/libmpi_abi.so.1"
    source = PYTHON_THREAD_SOURCE + PYTHON_SOURCE
    assert save_data_file(runner, tmp_path, sys.executable, "-c", source, library, "w")[0] == b"saved"


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer uses libstdc++")
def test_a_c_program_with_an_unused_stream_is_not_searched(runner, tmp_path):
    (tmp_path / "model.c").write_text(UNUSED_STREAM_SOURCE)
    run_checked(runner, get_tool_path("mpicc"), "model.c", "-o", "model", cwd=tmp_path)
    output = run_checked(runner, get_tool_path("mpiexec"), "--checkpoint-dir", "saves", "./model", cwd=tmp_path)
    assert int(output) < 128


def test_a_save_holds_the_cache_of_hdf5(runner, tmp_path):
    statements = f"""
        const hsize_t size = 5;
        const hid_t file = H5Fcreate("data", H5F_ACC_TRUNC, 0, 0);
        const hid_t set = H5Dcreate2(file, "x", H5T_NATIVE_CHAR, H5Screate_simple(1, &size, nullptr), 0, 0, 0);
        H5Dwrite(set, H5T_NATIVE_CHAR, H5S_ALL, H5S_ALL, 0, "saved");
        MPIX_Checkpoint_save(1);
        H5Fflush(file, H5F_SCOPE_LOCAL);
        std::ofstream("{tmp_path}/expected") << std::ifstream("data").rdbuf();"""
    options = query_package_options(runner, "hdf5")
    data, _ = save_from_cpp(runner, tmp_path, statements, *options, includes="#include <hdf5.h>")
    assert b"saved" in data and data == (tmp_path / "expected").read_bytes()


@pytest.mark.parametrize("mode", ["NC_64BIT_OFFSET", "NC_NETCDF4"])
def test_a_save_holds_the_records_of_netcdf_and_keeps_define_mode(runner, tmp_path, mode):
    """A classic file in define mode fails the save."""
    statements = f"""
        int file, dimension, variable;
        const size_t start = 0, count = 5;
        nc_create("data", {mode}, &file);
        nc_def_dim(file, "time", NC_UNLIMITED, &dimension);
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
        assert((MPIX_Checkpoint_save(1) == MPI_SUCCESS) == ({mode} == NC_NETCDF4));
        assert(nc_def_var(file, "x", NC_CHAR, 1, &dimension, &variable) == 0);
        MPIX_Checkpoint_save(2);
        assert(nc_enddef(file) == 0);
        nc_put_vara_text(file, variable, &start, &count, "saved");
        assert(MPIX_Checkpoint_save(3) == MPI_SUCCESS);
        nc_sync(file);
        std::ofstream("{tmp_path}/expected") << std::ifstream("data").rdbuf();
        assert(nc_close(file) == 0);"""
    options = query_package_options(runner, "netcdf")
    data, _ = save_from_cpp(runner, tmp_path, statements, *options, includes="#include <netcdf.h>")
    assert b"saved" in data and data == (tmp_path / "expected").read_bytes()
