"""A model of MPICH's mpiexec, which serves PMI-1 and gives each task a session."""

import socket
import threading


def serve_pmi_requests(connection, values, barrier):
    with connection, connection.makefile() as lines:
        for line in lines:
            fields = dict(word.split("=", 1) for word in line.split())
            if fields["cmd"] == "put":
                values[fields["key"]] = fields["value"]
            if fields["cmd"] == "barrier_in":
                barrier.wait()
            value = values.get(fields.get("key"), "")
            connection.sendall(f"cmd=result rc=0 kvsname=job appnum=0 value={value}\n".encode())


def start_tasks(runner, directory, rank_count, *command, environment=None, **options):
    values = {"PMI_process_mapping": f"(vector,(0,1,{rank_count}))"}
    barrier = threading.Barrier(rank_count)
    tasks = []
    for rank in range(rank_count):
        launcher_end, task_end = socket.socketpair()
        threading.Thread(target=serve_pmi_requests, args=(launcher_end, values, barrier), daemon=True).start()
        with task_end:
            task_environment = {
                **(environment or {}),
                "LIBRA_OPTIONS": f"--checkpoint-dir {directory} --resume-or-start",
                "MPI_LOCALRANKID": str(rank),
                "PMI_FD": str(task_end.fileno()),
                "PMI_RANK": str(rank),
                "PMI_SIZE": str(rank_count),
            }
            options |= {"environment": task_environment, "pass_fds": [task_end.fileno()], "start_new_session": True}
            tasks.append(runner.start_command(*command, **options))
    return tasks
