"""Thread-local storage under LD_AUDIT."""

import pytest

from support.known_issues import require_setup
from support.paths import get_tool_path
from support.toolchain import run_checked


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no tunable raises the alignment of static storage")
def test_a_script_can_run_a_program_with_aligned_static_tls(runner, tmp_path):
    """script_cannot_run_program_with_aligned_tls"""
    (tmp_path / "library.c").write_text("_Alignas(128) __thread char data[64]; char* get_data(void) { return data; }")
    (tmp_path / "main.c").write_text("char* get_data(void); int main(void) { return *get_data(); }")
    options = ["-shared", "-fPIC", "-ftls-model=initial-exec"]
    with require_setup():
        run_checked(runner, "cc", *options, "library.c", "-o", "library.so", cwd=tmp_path)
        run_checked(runner, "cc", "main.c", "./library.so", "-o", "main", cwd=tmp_path)
        run_checked(runner, get_tool_path("mpiexec"), "sh", "-c", "unset LD_AUDIT; ./main", cwd=tmp_path)
    run_checked(runner, get_tool_path("mpiexec"), "sh", "-c", "./main", cwd=tmp_path)
