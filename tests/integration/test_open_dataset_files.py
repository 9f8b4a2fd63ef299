"""Resumes and restores of HDF5 and NetCDF files that the program keeps open."""

import pytest

from support.buffered_files import IDLE_THREAD, build_cpp_program, query_package_options, save_from_cpp

NETCDF_SOURCE = """
#include <netcdf.h>
int file, variable, dimension, found;
int64_t step;
void create_file(int mode) {
  nc_create("data", mode, &file);
  nc_def_dim(file, "time", NC_UNLIMITED, &dimension);
  nc_def_var(file, "x", NC_INT, 1, &dimension, &variable);
  nc_enddef(file);
}
size_t count_records() {
  size_t count = 0;
  assert(nc_inq_dimlen(file, dimension, &count) == 0);
  return count;
}
void append_record() {
  const size_t index = count_records();
  assert(nc_put_var1_int(file, variable, &index, &found) == 0);
}
"""
LATEST_FORMAT = "H5Pset_libver_bounds(access, H5F_LIBVER_LATEST, H5F_LIBVER_LATEST);"
HDF5_OPTIONS = {
    "latest": LATEST_FORMAT,
    "user_block": LATEST_FORMAT + "H5Pset_userblock(creation, 2048);",
    "stdio": "H5Pset_fapl_stdio(access);",
}
NETCDF_MODES = ["NC_64BIT_OFFSET", "NC_NETCDF4"]
NETCDF_CHANGES = {
    "append": "append_record();",
    "create": "nc_close(file); create_file(MODE);",
    "append_with_threads": IDLE_THREAD + "append_record();",
}


def run_program(runner, directory, *options):
    return runner.run_mpiexec("--checkpoint-dir", directory / "saves", *options, directory / "model")


@pytest.mark.parametrize("case", HDF5_OPTIONS)
def test_a_saved_hdf5_file_can_be_opened_and_survives_a_restore(runner, tmp_path, case):
    statements = f"""
        const hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_FILE_CREATE);
        {HDF5_OPTIONS[case]}
        const bool is_resumed = ::access("data", F_OK) == 0;
        const hid_t file =
            is_resumed ? H5Fopen("data", H5F_ACC_RDWR, access) : H5Fcreate("data", H5F_ACC_EXCL, creation, access);
        assert(file >= 0);
        int64_t step;
        int found;
        MPIX_Checkpoint_restore(&step, &found);
        if (!is_resumed) H5Gclose(H5Gcreate2(file, "saved", 0, 0, 0));
        MPIX_Checkpoint_save(step + 1);
        printf("%d %d", found, H5Lexists(file, "saved", 0));
        assert(H5Fclose(file) == 0);"""
    options = query_package_options(runner, "hdf5")
    save_from_cpp(runner, tmp_path, statements, *options, includes="#include <hdf5.h>")
    result = run_program(runner, tmp_path, "--resume")
    assert (result.exit_status, result.stdout.strip()) == (0, "1 1"), result


@pytest.mark.parametrize("mode", NETCDF_MODES)
@pytest.mark.parametrize("change", NETCDF_CHANGES)
def test_a_restore_that_changes_an_open_netcdf_file_fails(runner, tmp_path, mode, change):
    statements = f"""
        create_file({mode});
        append_record();
        MPIX_Checkpoint_save(1);
        {NETCDF_CHANGES[change].replace("MODE", mode)}
        MPIX_Checkpoint_restore(&step, &found);"""
    build_cpp_program(runner, tmp_path, statements, *query_package_options(runner, "netcdf"), includes=NETCDF_SOURCE)
    result = run_program(runner, tmp_path)
    assert result.exit_status == 1 and "data, which HDF5 or NetCDF has open for writing" in result.stderr, result


@pytest.mark.parametrize("mode", NETCDF_MODES)
@pytest.mark.parametrize("closing", ["", "nc_close(file);"], ids=["saved_open", "saved_closed"])
def test_a_netcdf_file_can_be_opened_before_the_restore(runner, tmp_path, mode, closing):
    statements = f"""
        if (nc_open("data", NC_WRITE, &file) != 0) create_file({mode});
        std::ofstream("log", std::ios::app) << "start";
        MPIX_Checkpoint_restore(&step, &found);
        append_record();
        printf("%zu", count_records());
        {closing}
        MPIX_Checkpoint_save(step + 1);
        nc_close(file);"""
    save_from_cpp(runner, tmp_path, statements, *query_package_options(runner, "netcdf"), includes=NETCDF_SOURCE)
    result = run_program(runner, tmp_path, "--resume")
    assert (result.exit_status, result.stdout.strip()) == (0, "2"), result


def test_a_save_flushes_a_netcdf_writer_that_was_opened_after_a_reader(runner, tmp_path):
    statements = """
        int reader;
        if (access("data", F_OK) != 0) create_file(NC_64BIT_OFFSET), nc_close(file);
        assert(nc_open("data", NC_NOWRITE, &reader) == 0 && nc_open("data", NC_WRITE, &file) == 0);
        MPIX_Checkpoint_restore(&step, &found);
        append_record();
        MPIX_Checkpoint_save(step + 1);
        printf("%zu", count_records());
        nc_close(reader), nc_close(file);"""
    save_from_cpp(runner, tmp_path, statements, *query_package_options(runner, "netcdf"), includes=NETCDF_SOURCE)
    result = run_program(runner, tmp_path, "--resume")
    assert (result.exit_status, result.stdout.strip()) == (0, "2"), result


@pytest.mark.parametrize("mode", NETCDF_MODES)
def test_a_rollback_with_threads_accepts_an_unchanged_netcdf_file(runner, tmp_path, mode):
    statements = f"""
        create_file({mode});
        append_record();
        nc_sync(file);
        MPIX_Checkpoint_save(1);
        MPIX_Checkpoint_restore(&step, &found);
        append_record();
        printf("%zu", count_records());
        nc_close(file);"""
    options = query_package_options(runner, "netcdf")
    build_cpp_program(runner, tmp_path, IDLE_THREAD + statements, *options, includes=NETCDF_SOURCE)
    result = run_program(runner, tmp_path)
    assert (result.exit_status, result.stdout.strip()) == (0, "2"), result


def test_a_rollback_under_a_static_hdf5_keeps_no_later_data(runner, tmp_path):
    statements = """
        int found;
        int64_t step;
        const hsize_t size = 5;
        const hid_t file = H5Fcreate("data", H5F_ACC_TRUNC, 0, 0);
        const hid_t set = H5Dcreate2(file, "x", H5T_NATIVE_CHAR, H5Screate_simple(1, &size, nullptr), 0, 0, 0);
        H5Dwrite(set, H5T_NATIVE_CHAR, H5S_ALL, H5S_ALL, 0, "saved");
        H5Fflush(file, H5F_SCOPE_LOCAL);
        MPIX_Checkpoint_save(1);
        H5Dwrite(set, H5T_NATIVE_CHAR, H5S_ALL, H5S_ALL, 0, "later");
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
        if (MPIX_Checkpoint_restore(&step, &found) == MPI_SUCCESS) {
          H5Fflush(file, H5F_SCOPE_LOCAL);
          MPIX_Checkpoint_save(2);
        }"""
    options = [option.replace("-lhdf5", "-l:libhdf5.a") for option in query_package_options(runner, "hdf5")]
    contents, _ = save_from_cpp(runner, tmp_path, statements, *options, "-lsz", "-lz", includes="#include <hdf5.h>")
    assert b"later" not in contents
