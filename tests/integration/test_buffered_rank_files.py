"""Saves of rank files whose data is still in a buffer of C++, Python, HDF5 or NetCDF."""

import sys

import pytest

from support.buffered_files import save_data_file, save_from_cpp
from support.checkpoint_commands import CommandJob
from support.paths import get_tool_path, is_sanitized_build

IDLE_THREAD = "std::thread([] { for (;;) pause(); }).detach();"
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
}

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


def test_a_save_holds_the_buffer_of_a_cpp_stream(runner, tmp_path):
    job = CommandJob(runner, tmp_path)
    job.collect_output("directory", "cpp-open=series", "cpp-print=saved", "save=1")
    assert job.collect_output("directory", "shell=cat series", resume=True) == "saved"


def test_a_restore_rolls_back_the_buffer_of_a_cpp_stream(runner, tmp_path):
    commands = ["cpp-open=series", "cpp-print=1", "save=1", "cpp-print=2", "restore", "cpp-print=3", "save=2"]
    job = CommandJob(runner, tmp_path)
    job.collect_output("directory", *commands)
    assert job.collect_output("directory", "shell=cat series", resume=True) == "13"


@pytest.mark.parametrize("prefix", ["", IDLE_THREAD], ids=["one_thread", "two_threads"])
@pytest.mark.parametrize("case", STREAM_CASES)
def test_a_cpp_buffer_is_saved_at_its_offset(runner, tmp_path, case, prefix):
    statements, expected = STREAM_CASES[case]
    assert save_from_cpp(runner, tmp_path, prefix + statements) == (expected, "")


@pytest.mark.skipif(is_sanitized_build(), reason="a sanitizer needs the shared libstdc++")
def test_a_wide_stream_of_a_static_libstdcxx_is_saved(runner, tmp_path):
    statements = 'std::wofstream file("data"); file << L"saved"; MPIX_Checkpoint_save(1);'
    assert save_from_cpp(runner, tmp_path, statements, "-static-libstdc++", "-s") == (b"saved", "")


@pytest.mark.skipif(is_sanitized_build(), reason="the interpreter cannot load a sanitized library")
@pytest.mark.parametrize("mode", ["w", "ab", "w+b"])
def test_a_save_holds_the_buffer_of_a_python_file(runner, tmp_path, mode):
    library = get_tool_path("mpiexec").parent.parent / "lib/libmpi_abi.so.1"
    assert save_data_file(runner, tmp_path, sys.executable, "-c", PYTHON_SOURCE, library, mode)[0] == b"saved"


def query_package_options(runner, package):
    result = runner.run_command("pkg-config", "--cflags", "--libs", package)
    if result.exit_status != 0:
        pytest.skip(f"{package} is not installed")
    return result.stdout.split()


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
    statements = f"""
        int file, dimension, variable;
        const size_t start = 0, count = 5;
        nc_create("data", {mode}, &file);
        nc_def_dim(file, "time", NC_UNLIMITED, &dimension);
        MPIX_Checkpoint_save(1);
        assert(nc_def_var(file, "x", NC_CHAR, 1, &dimension, &variable) == 0);
        MPIX_Checkpoint_save(2);
        assert(nc_enddef(file) == 0);
        nc_put_vara_text(file, variable, &start, &count, "saved");
        MPIX_Checkpoint_save(3);
        nc_sync(file);
        std::ofstream("{tmp_path}/expected") << std::ifstream("data").rdbuf();
        assert(nc_close(file) == 0);"""
    options = query_package_options(runner, "netcdf")
    data, _ = save_from_cpp(runner, tmp_path, statements, *options, includes="#include <netcdf.h>")
    assert b"saved" in data and data == (tmp_path / "expected").read_bytes()
