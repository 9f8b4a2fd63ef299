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


def start_tasks(runner, directory, rank_count, *command, environment=None, host_prefixes=((),), **options):
    """Each of `host_prefixes` is the start of a command that runs on one host."""
    local_count = rank_count // len(host_prefixes)
    values = {"PMI_process_mapping": f"(vector,(0,{len(host_prefixes)},{local_count}))"}
    barrier = threading.Barrier(rank_count)
    tasks = []
    for rank in range(rank_count):
        launcher_end, task_end = socket.socketpair()
        threading.Thread(target=serve_pmi_requests, args=(launcher_end, values, barrier), daemon=True).start()
        with task_end:
            task_environment = {
                "LIBRA_OPTIONS": f"--checkpoint-dir {directory} --resume-or-start",
                **(environment or {}),
                "MPI_LOCALRANKID": str(rank % local_count),
                "PMI_FD": str(task_end.fileno()),
                "PMI_RANK": str(rank),
                "PMI_SIZE": str(rank_count),
            }
            options |= {"environment": task_environment, "pass_fds": [task_end.fileno()], "start_new_session": True}
            tasks.append(runner.start_command(*host_prefixes[rank // local_count], *command, **options))
    return tasks
