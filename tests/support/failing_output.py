"""Makes the output of a command fail."""

from pathlib import Path

from support.job import JobRunner

CLOSE_INTERPOSER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/stat.h>

int close(int descriptor) {
  struct stat output, closed;
  const int is_output = fstat(1, &output) == 0 && fstat(descriptor, &closed) == 0 && S_ISREG(closed.st_mode) &&
                        output.st_dev == closed.st_dev && output.st_ino == closed.st_ino;
  const int result = ((int (*)(int))dlsym(RTLD_NEXT, "close"))(descriptor);
  return is_output ? (errno = EDQUOT, -1) : result;
}
"""

# Shell commands that run "$@", and the message that each must cause.
OUTPUT_FAULTS = [
    ('exec "$@" >/dev/full', "cannot write to stdout: No space left on device"),
    ('exec "$@" >&-', "cannot write to stdout: Bad file descriptor"),
    ('exec "$@" <&- >&-', "cannot write to stdout: Bad file descriptor"),
    ('truncate -s 8G out; ulimit -f 8000000; exec "$@" >>out', "cannot write to stdout: File too large"),
    ('LD_PRELOAD=$PWD/fail_close.so exec "$@" >out', "cannot write to stdout: Disk quota exceeded"),
]
ERROR_FAULTS = [
    ('exec "$@" 2>/dev/full', "cannot write to stderr"),
    ('exec "$@" 2>&-', "cannot write to stderr"),
]


def assert_reported_fault(runner: JobRunner, directory: Path, fault: tuple[str, str], *command: object) -> None:
    """Runs `command` in `directory` under one of the faults above."""
    script, expected = fault
    if "fail_close.so" in script:
        (directory / "fail_close.c").write_text(CLOSE_INTERPOSER)
        compiler = runner.run_command("cc", "-shared", "-fPIC", "fail_close.c", "-o", "fail_close.so", cwd=directory)
        assert compiler.exit_status == 0, compiler.stderr
    environment = {"ASAN_OPTIONS": "verify_asan_link_order=0:detect_leaks=0"}
    result = runner.run_command("sh", "-c", script, "sh", *command, cwd=directory, environment=environment)
    assert result.exit_status == 1, result.stderr
    assert (result.stdout + result.stderr).count(expected) == 1
