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
THREAD_SOURCE = """
#include <pthread.h>
#include <stdio.h>
#include <sys/prctl.h>
char *first(void), *second(void);
static void* use_stack(void* argument) {
  volatile char array[3 << 20];
  for (int index = sizeof array - 1; index >= 0; index -= 1000) array[index] = 1;
  return first() + *second();
}
int main(void) {
  char name[16];
  pthread_t thread;
  pthread_attr_t attributes;
  prctl(PR_GET_NAME, name);
  fputs(name, stdout);
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 8 << 20);
  return pthread_create(&thread, &attributes, use_stack, NULL) || pthread_join(thread, NULL);
}
"""


def build_library(runner, directory, name, *options):
    (directory / "library.c").write_text(LIBRARY_SOURCE)
    options += ("-shared", "-fPIC", f"-DFUNCTION={name}")
    run_checked(runner, "cc", *options, "library.c", "-o", f"{name}.so", cwd=directory)


@pytest.mark.parametrize("size", [1 << 16, 1 << 21])
def test_a_script_can_run_a_program_with_large_static_tls(runner, tmp_path, size):
    """The library from dlopen must not start the program again."""
    (tmp_path / "main.c").write_text(MAIN_SOURCE)
    for name in "first", "second", "late":
        options = [f"-DSIZE={8 * size}"] if name == "late" else [f"-DSIZE={size}", "-ftls-model=initial-exec"]
        build_library(runner, tmp_path, name, *options)
    run_checked(runner, "cc", "main.c", "./first.so", "./second.so", "-o", "main", cwd=tmp_path)
    assert run_checked(runner, get_tool_path("mpiexec"), "sh", "-c", "./main word", cwd=tmp_path) == "./main word"


@pytest.mark.parametrize(("second_size", "name"), [(20_000, "main"), (16, "alias")])
def test_a_second_execution_keeps_thread_stacks_and_the_process_name(runner, tmp_path, second_size, name):
    (tmp_path / "main.c").write_text(THREAD_SOURCE)
    (tmp_path / "alias").symlink_to("main")
    build_library(runner, tmp_path, "first", f"-DSIZE={3 << 20}")
    build_library(runner, tmp_path, "second", f"-DSIZE={second_size}")
    run_checked(runner, "cc", "-pthread", "main.c", "./first.so", "./second.so", "-o", "main", cwd=tmp_path)
    assert run_checked(runner, get_tool_path("mpiexec"), "sh", "-c", f"./{name}", cwd=tmp_path) == name
