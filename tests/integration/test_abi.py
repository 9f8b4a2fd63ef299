"""The header and the exported symbols are those of the MPI-5.0 standard ABI.

The digests were computed from the MPI Forum's reference header, so they are independent of the API table.
"""

import hashlib
import re

from support.paths import BUILD_DIRECTORY, SOURCE_DIRECTORY, get_tool_path

CONSTANTS_DIGEST = "eff08bea3a002c22ab8daa5db7ab82f1b5c5a678ffec53181186145f2972b0c9"
FUNCTIONS_DIGEST = "88f977e955f4bc8ca7f6ba8131bdf87234594192136007a02c96bec941870909"
# Names that existing programs use and the reference header omits.
EXTRA_CONSTANTS = {"MPI_DUP_FN", "MPI_NULL_COPY_FN", "MPI_NULL_DELETE_FN"}
EXTRA_FUNCTIONS = {"MPI_Attr_delete", "MPI_Attr_get", "MPI_Attr_put", "MPI_Keyval_create", "MPI_Keyval_free"}

PROGRAM = """
#include <mpi.h>
#include <stddef.h>
#include <stdio.h>
_Static_assert(sizeof(MPI_Status) == 32 && offsetof(MPI_Status, MPI_TAG) == 4, "status layout");
_Static_assert(offsetof(MPI_Status, MPI_ERROR) == 8, "status layout");
_Static_assert(sizeof(MPI_Aint) == sizeof(void*) && sizeof(MPI_Count) == 8 && sizeof(MPI_Offset) == 8, "integer sizes");
#define PRINT(name) printf(#name " %ld\\n", (long)name);
int main(void) { STATEMENTS }
"""


def compute_digest(text):
    return hashlib.sha256(text.encode()).hexdigest()


def list_exported_symbols(runner):
    library = BUILD_DIRECTORY / "lib" / "libmpi_abi.so.1"
    return set(runner.run_command("nm", "-D", "--defined-only", "--format=just-symbols", library).stdout.split())


def test_constants_have_the_standard_values(runner, tmp_path):
    header = (BUILD_DIRECTORY / "include" / "mpi.h").read_text().partition("/* Conversions to and from Fortran")[0]
    names = set(re.findall(r"(?<=#define )MPIX?_\w+|MPI_T_\w+(?= = )", header)) - EXTRA_CONSTANTS
    statements = "\n".join(f"PRINT({name})" for name in sorted(names))
    (tmp_path / "values.c").write_text(PROGRAM.replace("STATEMENTS", statements))
    compilation = runner.run_command(get_tool_path("mpicc"), "values.c", "-o", "values", cwd=tmp_path)
    assert compilation.exit_status == 0, compilation.stderr
    assert compute_digest(runner.run_command(tmp_path / "values").stdout) == CONSTANTS_DIGEST


def test_library_exports_every_function_with_its_pmpi_name_and_nothing_else(runner):
    symbols = list_exported_symbols(runner)
    names = {symbol for symbol in symbols if symbol.startswith(("MPI_", "MPIX_"))}
    fortran_symbols = {
        symbol for symbol in symbols if re.fullmatch(r"p?mpix?_\w+_|MPIX?_\w+_f08ts|__\w+_MOD_p?mpi_\w+", symbol)
    }
    names -= fortran_symbols
    assert symbols - fortran_symbols == names | {f"P{name}" for name in names}
    standard_names = sorted(name for name in names - EXTRA_FUNCTIONS if name.startswith("MPI_"))
    assert compute_digest("\n".join(standard_names)) == FUNCTIONS_DIGEST


def test_every_fortran_interface_has_a_symbol(runner):
    expected_symbols = set()
    for module in "mpi", "all_buffers/mpi", "descriptors/mpi", "mpi_f08", "mpix", "libra_mpi_types":
        text = (BUILD_DIRECTORY / "generated" / f"{module}.f90").read_text()
        expected_symbols |= {f"{name.lower()}_" for name in re.findall(r"(?:subroutine|function) (P?MPI\w+)\(", text)}
    text = (BUILD_DIRECTORY / "generated" / "all_buffers" / "mpi.f90").read_text()
    for procedures, module in re.findall(r"^contains$(.*?)^end module (\w+)", text, re.MULTILINE | re.DOTALL):
        expected_symbols |= {f"__{module}_MOD_{name.lower()}" for name in re.findall(r"subroutine (\w+)", procedures)}
    assert {"__mpi_MOD_pmpi_send", "__libra_mpi_adapters_MOD_mpi_isend_fts"} <= expected_symbols
    assert {"mpi_send_", "pmpi_send_c_f08ts_", "mpi_isend_f08ts_", "mpi_isend_fts_", "mpi_sizeof_"} <= expected_symbols
    assert expected_symbols - list_exported_symbols(runner) == set()


def test_function_list_is_current():
    generated_text = (BUILD_DIRECTORY / "generated" / "functions.md").read_text()
    assert (SOURCE_DIRECTORY / "docs" / "functions.md").read_text() == generated_text, (
        "run: cmake --build build --target update_function_list"
    )
