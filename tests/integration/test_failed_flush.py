"""A save whose flush of a rank file fails in the middle, and its repetition."""

import pytest

from support.buffered_files import (
    FILE_SIZE_LIMIT_SOURCE,
    build_cpp_program,
    query_package_options,
    repeat_failed_python_save,
    save_data_file,
    save_from_cpp,
)
from support.paths import get_tool_path, is_sanitized_build
from support.toolchain import requires_fortran, run_checked

# The statements that open `data`, and that write `text` to it.
C_WRITE = "assert(fputs(text, file) >= 0 && !ferror(file));"
CPP_WRITE = "assert(file << text);"
STREAMS = {
    "c": ('FILE* file = fopen("data", "w");', C_WRITE),
    "c_append": ('FILE* file = fopen("data", "a");', C_WRITE),
    "c_lines": ('FILE* file = fopen("data", "w+"); setvbuf(file, nullptr, _IOLBF, 0);', C_WRITE),
    "cpp": ('std::ofstream file("data");', CPP_WRITE),
    "cpp_append": ('std::ofstream file("data", std::ios::app);', CPP_WRITE),
}
FORTRAN_SOURCE = """
program model
  use mpi
  use mpix
  character(4096) :: directory
  integer :: code, step = 1
  call MPI_Init(code)
  call MPIX_Checkpoint_get_directory(directory, len(directory), code)
  open(10, file=trim(directory)//'/data', {connection})
  write({specifiers}) 'first '
  call MPIX_Checkpoint_save(1_8, code)
  step = 2
  write({specifiers}) 'second'
  call fail_saves()
  call MPIX_Checkpoint_save(2_8, code)
  call MPI_Finalize(code)
end program
"""


@pytest.mark.parametrize("stream", STREAMS)
def test_a_failed_save_leaves_a_stream_intact(runner, tmp_path, stream):
    open_statement, write_statement = STREAMS[stream]
    statements = f"""
        {open_statement}
        const auto write_text = [&](const char* text) {{ {write_statement} }};
        write_text("first ");
        MPIX_Checkpoint_save(1);
        write_text("second");
        fail_saves_();
        write_text(" third");
        MPIX_Checkpoint_save(2);"""
    assert save_from_cpp(runner, tmp_path, statements, includes=FILE_SIZE_LIMIT_SOURCE)[0] == b"first second third"


@pytest.mark.parametrize(
    ("connection", "specifiers", "expected"),
    [
        ("access='stream'", "10", b"first second"),
        ("form='formatted'", "10, '(a)'", b"first \nsecond\n"),
        ("access='stream', form='formatted'", "10, '(a)', advance='no'", b"first second"),
        ("access='direct', recl=6", "10, rec=step", b"first second"),
    ],
    ids=["stream", "records", "nonadvancing", "direct"],
)
@requires_fortran
def test_a_failed_save_leaves_a_fortran_unit_intact(runner, tmp_path, connection, specifiers, expected):
    (tmp_path / "limit.cpp").write_text(FILE_SIZE_LIMIT_SOURCE)
    (tmp_path / "model.f90").write_text(FORTRAN_SOURCE.format(connection=connection, specifiers=specifiers))
    run_checked(runner, get_tool_path("mpicxx"), "-c", "-fno-exceptions", "limit.cpp", cwd=tmp_path)
    run_checked(runner, get_tool_path("mpifort"), "model.f90", "limit.o", "-o", "model", cwd=tmp_path)
    assert save_data_file(runner, tmp_path, tmp_path / "model")[0] == expected


@pytest.mark.skipif(is_sanitized_build(), reason="the interpreter cannot load a sanitized library")
@pytest.mark.parametrize(
    ("text_size", "expected"),
    [(100, "repeated True 100\nrestored True 100\n"), (6000, "repeated False 8\nrestored True 0\n")],
    ids=["kept", "dropped"],
)
def test_no_save_confirms_a_python_file_that_has_dropped_text(runner, tmp_path, text_size, expected):
    assert repeat_failed_python_save(runner, tmp_path, text_size) == expected


@pytest.mark.parametrize("library", ["netcdf", "wide"])
def test_no_save_follows_a_flush_that_cannot_be_undone(runner, tmp_path, library):
    netcdf_statements = """
        int file, dimension, variable;
        nc_create("data", 0, &file);
        nc_def_dim(file, "x", 5, &dimension);
        nc_def_var(file, "x", NC_CHAR, 1, &dimension, &variable);
        nc_enddef(file);
        nc_put_var_text(file, variable, "saved");"""
    is_netcdf = library == "netcdf"
    statements = netcdf_statements if is_netcdf else 'fputws(L"first second", fopen("data", "w"));'
    options = query_package_options(runner, "netcdf") if is_netcdf else []
    includes = FILE_SIZE_LIMIT_SOURCE + ("#include <netcdf.h>" if is_netcdf else "")
    build_cpp_program(
        runner, tmp_path, statements + "fail_saves_(); MPIX_Checkpoint_save(2);", *options, includes=includes
    )
    result = runner.run_mpiexec("--checkpoint-dir", tmp_path / "saves", tmp_path / "model")
    assert result.exit_status == 1 and "when an earlier flush failed" in result.stderr, result
