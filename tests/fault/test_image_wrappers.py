"""The wrappers of a rank are part of its image, so the commands that follow the program run after a restore."""

import os
import signal
import sys

import pytest

from support.image_job import needs_images

pytestmark = needs_images

# The program shares the position in the log with the script.
SHELL_SCRIPT = """
set -e
mkdir "work-$LIBRA_RANK"
[ "$LIBRA_RANK" = 0 ] || exec 2>"work-$LIBRA_RANK/log"
value=$(echo computed before)
echo before >&2
"$@"
echo "after with status $? and a value $value" >&2
mv "work-$LIBRA_RANK" "result-$LIBRA_RANK"
"""

PYTHON_SCRIPT = """
import os, subprocess, sys
status = subprocess.run(sys.argv[1:], close_fds=False).returncode
with open("python-" + os.environ["LIBRA_RANK"], "x") as file:
    print(status, file=file)
"""

POPEN_SCRIPT = """
import ctypes, sys
library = ctypes.CDLL(None)
library.popen.restype = ctypes.c_void_p
library.pclose(ctypes.c_void_p(library.popen(sys.argv[1].encode(), b'w')))
"""


def kill_program(image_job):
    programs = [rank for rank in image_job.job.list_processes() if rank.name == "unported_model"]
    os.kill(programs[0].pid, signal.SIGKILL)


def run_through_restores(image_job, *wrapper):
    image_job.start(*wrapper, ranks=3, nodes=2)
    image_job.wait_for_images(2)
    for count in (1, 2):
        kill_program(image_job)
        image_job.wait_for_restore(count)
    result = image_job.finish()
    assert "warning" not in result.stderr
    return result


@pytest.mark.parametrize("shell", ["bash", "dash"])
def test_script_continues_after_the_restored_program(image_job, tmp_path, shell):
    (tmp_path / "wrapper.sh").write_text(SHELL_SCRIPT)
    result = run_through_restores(image_job, shell, "wrapper.sh")
    last_line = "after with status 0 and a value computed before\n"
    assert result.stderr.count("before\n") == 2 and last_line in result.stderr
    assert [(tmp_path / f"result-{rank}/log").read_text() for rank in (1, 2)] == ["before\n" + last_line] * 2


def test_nested_wrappers_continue(image_job, tmp_path):
    (tmp_path / "wrapper.py").write_text(PYTHON_SCRIPT)
    script = '"$@" & wait $!; echo $? >shell-$LIBRA_RANK; test ! -e failed'
    run_through_restores(image_job, "bash", "-c", script, "bash", sys.executable, "wrapper.py")
    for name in ("python", "shell"):
        assert [(tmp_path / f"{name}-{rank}").read_text() for rank in range(3)] == ["0\n"] * 3


def test_script_and_program_keep_one_position_in_a_file(image_job, tmp_path):
    script = 'exec >"log-$LIBRA_RANK"; echo first; "$@"; echo last'
    image_job.start("bash", "-c", script, "bash", ranks=2, nodes=1, features=["lines"])
    image_job.wait_for_images(2)
    kill_program(image_job)
    image_job.wait_for_restore()
    (tmp_path / "finish").touch()
    assert image_job.job.wait().exit_status == 0
    lines = (tmp_path / "log-0").read_text().splitlines()
    steps = [f"step {step}" for step in range(len(lines) - 4)]
    assert lines == ["first", "started", *steps, f"finished {len(steps)} steps", "last"]


def test_resume_refuses_a_changed_script(image_job, tmp_path):
    script = tmp_path / "wrapper.sh"
    script.write_text('"$@"\necho original\n')
    image_job.start("bash", script, ranks=1, nodes=1)
    image_job.wait_for_images(1)
    assert image_job.run_tool("stop").exit_status == 0 and image_job.job.wait().exit_status == 75

    script.write_text('"$@"\necho modified\n')
    refusal = image_job.start("--resume", "bash", script, ranks=1, nodes=1).wait()
    assert refusal.exit_status == 1 and f"{script}, which a wrapper is reading, has changed" in refusal.stderr

    script.write_text('"$@"\necho original\n')
    image_job.start("--resume", "bash", script, ranks=1, nodes=1)
    assert image_job.finish().stdout.endswith("original\n")


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        ('"$@" & while [ ! -e finish ]; do :; done; wait $!', "(bash): it has not blocked in a system call"),
        ('env -u LD_PRELOAD sleep 1000 & "$@"; kill $!', "(sleep): it lacks Libra's preloaded library"),
        ('mkfifo fifo; cat fifo & "$@" >fifo; wait', "is a pipe with a name"),
        ('exec > >(cat <&0 &); "$@"; true', "is a pipe to a process that is not saved"),
        (f'exec {sys.executable} -c "{POPEN_SCRIPT}" "$*"', "it has a child process from popen"),
    ],
)
def test_wrapper_that_cannot_be_saved_is_named(image_job, script, cause):
    image_job.start("bash", "-c", script, "bash", ranks=1, nodes=1).wait_for_output(cause)
    assert image_job.get_last_image() == 0
    image_job.finish()
