"""A rank under a model of MPICH's mpiexec, which gives each task a session and signals its process group."""

import os
import signal
import socket
import threading

from support.paths import get_program_path

MODEL = get_program_path("save_on_signal")


def serve_pmi_requests(connection):
    values = {"PMI_process_mapping": "(vector,(0,1,1))"}
    with connection, connection.makefile() as lines:
        for line in lines:
            fields = dict(word.split("=", 1) for word in line.split())
            if fields["cmd"] == "put":
                values[fields["key"]] = fields["value"]
            value = values.get(fields.get("key"), "")
            connection.sendall(f"cmd=result rc=0 kvsname=job appnum=0 value={value}\n".encode())


def start_task(runner, directory):
    launcher_end, task_end = socket.socketpair()
    threading.Thread(target=serve_pmi_requests, args=(launcher_end,), daemon=True).start()
    with task_end:
        environment = {
            "LIBRA_OPTIONS": f"--checkpoint-dir {directory} --resume-or-start",
            "MPI_LOCALRANKID": "0",
            "PMI_FD": str(task_end.fileno()),
            "PMI_RANK": "0",
            "PMI_SIZE": "1",
        }
        return runner.start_command(
            MODEL, environment=environment, pass_fds=[task_end.fileno()], start_new_session=True
        )


def test_a_job_that_saves_at_a_signal_has_not_finished(runner, tmp_path):
    job = start_task(runner, tmp_path)
    job.wait_for_output("ready")
    os.killpg(job.process.pid, signal.SIGTERM)
    result = job.wait()
    assert result.exit_status != 0 and "interrupted by signal 15" in result.stderr, result
    assert start_task(runner, tmp_path).wait().stdout == f"restored {result.stdout.split()[-1]}\n"
