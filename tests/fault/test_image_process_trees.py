"""All processes of a rank are part of its image, with the pipes and the files that they share."""

import os
import shutil
import signal
import sys

import pytest

from support.image_job import needs_images
from support.paths import BUILD_DIRECTORY

pytestmark = needs_images

PYTHON_FILTER = """
import subprocess, sys, threading
def copy_lines():
    with open(sys.argv[1], "wb") as log:
        log.writelines(program.stdout)
source = subprocess.Popen(["sh", "-c", "exit 7"])
program = subprocess.Popen(sys.argv[2:], stdout=subprocess.PIPE, close_fds=False)
thread = threading.Thread(target=copy_lines)
thread.start()
status = program.wait()
thread.join()
sys.exit(status or source.wait() != 7)
"""

# A thread waits for a mutex with priority inheritance that the main thread has held since before the restores.
PYTHON_MUTEX = """
import ctypes, subprocess, sys, threading
library = ctypes.CDLL(None)
attributes, mutex = ctypes.c_int(), (ctypes.c_uint * 10)()
library.pthread_mutexattr_setprotocol(ctypes.byref(attributes), 1)
library.pthread_mutex_init(mutex, ctypes.byref(attributes))
library.pthread_mutex_lock(mutex)
status = subprocess.run(sys.argv[1:], close_fds=False).returncode
uncontended_word = mutex[0]
thread = threading.Thread(target=library.pthread_mutex_lock, args=[mutex])
thread.start()
while mutex[0] == uncontended_word:
    pass
library.pthread_mutex_unlock(mutex)
thread.join()
sys.exit(status)
"""

# Each leaves the program's stdout in $LOG.
SCRIPTS = {
    "tee": 'set -o pipefail; "$@" 2>&1 | tee $LOG >/dev/null',
    "slow_filters": '"$@" | while read -r line; do echo "$line"; done | gzip | gzip -d | sed s/x/x/ >$LOG',
    "substitution": 'exec "$@" > >(cat >$LOG)',
    "timeout": 'timeout 1000 "$@" >$LOG 2>&1; exit $?',
    "dash_pipeline": """exec dash -c 'yes | timeout 1000 nice "$@" | cat >$LOG & wait $!' dash "$@\"""",
    "siblings_share_a_file": '{ sleep 1000 & "$@"; kill $!; wait $!; test $? = 143; } >$LOG',
    "monitor": '"$@" >$LOG & while kill -0 $! 2>/dev/null; do sleep 0.02; done; wait $!',
    "time": '/usr/bin/time -o /dev/null "$@" >$LOG',
    "flock": 'flock $LOG.lock "$@" >$LOG',
    "session": 'setsid --wait "$@" >$LOG; exit $?',
    "system": f"""exec {sys.executable} -c 'import os, sys; sys.exit(os.system(sys.argv[1]) != 0)' "$* >$LOG\"""",
    "python_thread_and_zombie": f'exec {sys.executable} filter.py $LOG "$@"',
    "python_mutex": f'exec {sys.executable} mutex.py "$@" >$LOG',
}


def list_processes(image_job, name):
    return [process for process in image_job.job.list_processes() if process.name == name]


def start_script(image_job, script, *options):
    script = "export LOG=log-$LIBRA_RANK; " + script
    image_job.start(*options, "bash", "-c", script, "bash", ranks=2, nodes=2, features=["lines"])
    image_job.wait_for_images(2)


def kill_programs(image_job):
    os.kill(list_processes(image_job, "unported_model")[0].pid, signal.SIGKILL)


def finish_and_check_log(image_job, directory):
    (directory / "finish").touch()
    result = image_job.job.wait()
    assert result.exit_status == 0 and "warning" not in result.stderr, result.stderr
    lines = (directory / "log-0").read_text().splitlines()
    steps = [f"step {step}" for step in range(len(lines) - 2)]
    assert lines == ["started", *steps, f"finished {len(steps)} steps"]


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_gives_the_log_of_an_undisturbed_run(image_job, tmp_path, name):
    if name == "time" and not shutil.which("/usr/bin/time"):
        pytest.skip("GNU time is not installed")
    (tmp_path / "filter.py").write_text(PYTHON_FILTER)
    (tmp_path / "mutex.py").write_text(PYTHON_MUTEX)
    start_script(image_job, SCRIPTS[name])
    for count in (1, 2):
        kill_programs(image_job)
        image_job.wait_for_restore(count)
    finish_and_check_log(image_job, tmp_path)


def test_restored_timeout_still_signals_its_program(image_job, tmp_path):
    start_script(image_job, 'timeout 1000 "$@" >$LOG; status=$?; echo "status $status"; exit $status')
    kill_programs(image_job)
    image_job.wait_for_restore()
    wrappers = list_processes(image_job, "timeout")
    programs = list_processes(image_job, "unported_model")
    assert {os.getpgid(program.pid) for program in programs} == {wrapper.pid for wrapper in wrappers}
    os.kill(wrappers[0].pid, signal.SIGALRM)
    image_job.job.wait_for_output("status 124")
    image_job.wait_for_restore(2)
    finish_and_check_log(image_job, tmp_path)


def test_refusal_of_a_filter_is_named_and_changes_nothing(image_job, tmp_path):
    script = '"$@" | (cd filter && cat >../$LOG)'
    (tmp_path / "filter").mkdir()
    start_script(image_job, script)
    image_job.job.process.terminate()
    assert image_job.job.wait().exit_status == 75
    (tmp_path / "filter").rmdir()
    command = ("--resume", "bash", "-c", "export LOG=log-$LIBRA_RANK; " + script, "bash")
    refusal = image_job.start(*command, ranks=2, nodes=2, features=["lines"]).wait()
    assert refusal.exit_status == 1 and f"enter the working directory {tmp_path}/filter" in refusal.stderr

    (tmp_path / "filter").mkdir()
    start_script(image_job, script, "--resume")
    finish_and_check_log(image_job, tmp_path)


@pytest.mark.parametrize("command", ["sleep", "setsid sleep"])
def test_process_without_a_parent_is_named(image_job, command):
    image_job.start("bash", "-c", f'({command} 1000 >/dev/null 2>&1 &); "$@"; true', "bash", ranks=1, nodes=1)
    image_job.job.wait_for_output("is not part of the images, since its parent has exited")
    image_job.wait_for_images()
    assert image_job.finish().stderr.count("warning") == 1


def test_preloaded_profiler_does_not_disturb_the_restorer(image_job):
    image_job.start(ranks=2, nodes=2, environment={"LD_PRELOAD": str(BUILD_DIRECTORY / "lib" / "libmpi_abi.so.1")})
    image_job.wait_for_images()
    image_job.kill_rank(0)
    image_job.wait_for_restore()
    image_job.finish()
