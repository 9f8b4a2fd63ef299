"""Programs below a script, and so under LD_AUDIT, whose libraries have much thread-local storage."""

import pytest

from support.paths import get_tool_path
from support.toolchain import run_checked

LIBRARY_SOURCE = "static __thread char data[SIZE]; char* FUNCTION(void) { return data; }"
MAIN_SOURCE = """
#include <dlfcn.h>
#include <stdio.h>
char *first(void), *second(void);
int main(int argc, char** argv) {
  dprintf(1, "%s %s", argv[0], argv[1]);
  return *first() + *second() + !dlopen("./late.so", RTLD_NOW);
}
"""


@pytest.mark.parametrize("size", [1 << 16, 1 << 21])
def test_a_script_can_run_a_program_with_large_static_tls(runner, tmp_path, size):
    """The library from dlopen must not start the program again."""
    (tmp_path / "library.c").write_text(LIBRARY_SOURCE)
    (tmp_path / "main.c").write_text(MAIN_SOURCE)
    for name in "first", "second", "late":
        options = [f"-DSIZE={8 * size}"] if name == "late" else [f"-DSIZE={size}", "-ftls-model=initial-exec"]
        options += ["-shared", "-fPIC", f"-DFUNCTION={name}"]
        run_checked(runner, "cc", *options, "library.c", "-o", f"{name}.so", cwd=tmp_path)
    run_checked(runner, "cc", "main.c", "./first.so", "./second.so", "-o", "main", cwd=tmp_path)
    assert run_checked(runner, get_tool_path("mpiexec"), "sh", "-c", "./main word", cwd=tmp_path) == "./main word"
