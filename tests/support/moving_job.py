"""A job in join mode whose hosts can have directories of their own."""

import signal
from dataclasses import dataclass, field
from pathlib import Path

from support.agent_events import AgentEvents
from support.image_job import read_job_id
from support.join_job import JoinJob
from support.moves import drain_hosts
from support.paths import get_program_path
from support.processes import send_signal_if_alive
from support.waiting import wait_until


@dataclass
class MovingJob(JoinJob):
    """Each host can have bind mounts of its own, as pairs of a source and a target."""

    events: AgentEvents | None = None
    mounts: dict[int, tuple[Path, Path]] = field(default_factory=dict)

    def start_command(self, host, *command):
        if host in self.mounts:
            script = 'mount --bind "$1" "$2"; cd work; shift 2; exec "$@"'
            command = ("unshare", "-Urm", "sh", "-ec", script, "sh", *self.mounts[host], *command)
        super().start_command(host, *command)

    def start_model(self, node_count, spare_count, *features, wrapper=(), options=()):
        """Returns the job's id."""
        (self.directory / "work").mkdir(exist_ok=True)
        model = (
            *options,
            *wrapper,
            get_program_path("unported_model"),
            self.directory / "work",
            "files",
            "lines",
            *features,
        )
        self.start_hosts(node_count, spare_count, "-ppn", 1, "--checkpoint-interval", 3600, *model)
        self.wait_for_output("step 3\n")
        self.events.wait_for_members(node_count + spare_count)
        return read_job_id(self.jobs[0].find_rank(0).parent_pid)

    def wait_for_steps(self):
        self.wait_for_output("\nstep ", self.read_stdout().count("\nstep ") + 3)

    def kill_rank_on(self, host):
        (process,) = self.list_rank_processes(host)
        send_signal_if_alive(process.pid, signal.SIGKILL)

    def list_rank_processes(self, host):
        """A rank that has moved has the environment, and so the marker, of its first host."""
        pids = {process.pid for process in self.jobs[host].list_processes() if "LIBRA_RANK" not in process.environment}
        processes = [process for job in self.all_jobs for process in job.list_processes()]
        return [process for process in processes if "LIBRA_RANK" in process.environment and process.parent_pid in pids]

    def finish(self, hosts, directories=("work",)):
        self.wait_for_steps()
        for name in directories:
            (self.directory / name / "finish").touch()
        self.wait_for_success(hosts)


def mount_private_directories(job, host_count, target_name):
    """Returns the names of the directories that the hosts see at that name."""
    (job.directory / target_name).mkdir(exist_ok=True)
    names = [f"host{host}" for host in range(host_count)]
    for host, name in enumerate(names):
        (job.directory / name).mkdir()
        job.mounts[host] = (job.directory / name, job.directory / target_name)
    return names


def move_there_and_back(job, first_steps, command, last_steps):
    """Runs scripted_saves on two hosts. Rank 1 leaves host 1, runs `command`, which must create `new`, and returns."""
    mount_private_directories(job, 2, "work")
    gate_paths = [job.directory / f"gate-{index}" for index in range(2)]
    steps = [*first_steps, f"gate={gate_paths[0]}", f"1:{command}", f"gate={gate_paths[1]}", *last_steps]
    job.start_hosts(2, 0, "-ppn", 1, get_program_path("scripted_saves"), *steps)
    job.wait_for_output("waiting at the gate", 2)
    drain_hosts(job.runner, read_job_id(job.jobs[0].find_rank(0).parent_pid), "node-1")
    job.jobs[1].process.wait(60)
    gate_paths[0].touch()
    job.wait_for_output("waiting at the gate", 4)
    job.start_host(1)
    wait_until((job.directory / "host1" / "new").exists, "the return of the node")
    gate_paths[1].touch()
