"""Every kind of output equals an undisturbed run's after faults, on a shared directory and on hosts' own disks."""

import random
import signal
import time
from dataclasses import dataclass
from functools import partial

import pytest

from support.agent_events import AgentEvents
from support.image_job import needs_images
from support.job import JobRunner
from support.join_job import JoinJob
from support.loop_disk import LoopDisk
from support.output_model import RANK_COUNT, SAVE_INTERVAL, STEP_COUNT, OutputModel
from support.processes import send_signal_if_alive
from support.toolchain import requires_fortran
from support.waiting import wait_until

pytestmark = [requires_fortran, pytest.mark.slow]

SPARE = RANK_COUNT
DELAY_MS = 20
MAX_KILL_DELAY_S = 0.4
KILL_COUNT = 4


@dataclass
class OutputJob(JoinJob):
    """Runs in `root`/work. With `has_own_disks`, each host has a directory of its own at that path."""

    root: object = None
    has_own_disks: bool = False
    disk: LoopDisk | None = None  # holds `root`

    def get_disk_path(self, host):
        return self.root / f"saves{host}"

    def get_output_name(self, host):
        return f"host{host}" if self.has_own_disks else "work"

    def start_command(self, host, *command):
        """The launcher's stdout is on the same file system."""
        script = f"mkdir -p {self.root}/work {self.root}/host{host}; "
        if self.has_own_disks:
            script += f"mount --bind {self.root}/host{host} {self.root}/work; "
        script += f'cd {self.root}/work; exec "$@" >>{self.root}/stdout'
        super().start_command(
            host, *(self.disk.prefix if self.disk else []), "unshare", "-Urm", "sh", "-ec", script, "sh", *command
        )


@dataclass
class Forecast:
    """The ranks wait before their last step until finish(), so that the job outlasts the faults."""

    job: OutputJob
    model: OutputModel
    events: AgentEvents
    mode: str

    def start_hosts(self, spare_count, *options):
        (self.job.directory / "pause").touch()
        options += ("--checkpoint-interval", 0.15) if self.mode == "image" else ()
        arguments = self.model.create_arguments(DELAY_MS, STEP_COUNT - 1, self.job.directory / "pause")
        self.job.start_hosts(RANK_COUNT, spare_count, "-ppn", 1, "--checkpoint-mode", self.mode, *options, *arguments)

    def wait_for_checkpoint(self, agent_count):
        self.events.wait_for_checkpoint(agent_count, 2 if self.mode == "image" else 2 * SAVE_INTERVAL)

    def finish(self, hosts):
        root = self.job.disk.outside_path if self.job.disk else self.job.root
        (self.job.directory / "pause").unlink()
        self.job.wait_for_success(hosts)
        self.model.check_files([root / name for name in {self.job.get_output_name(host) for host in hosts}])
        self.model.check_lines((root / "stdout").read_text(errors="replace"))


def find_new_pid(host, known_pids):
    return next((process.pid for process in host.list_ranks().values() if process.pid not in known_pids), None)


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return OutputModel.build(JobRunner(tmp_path_factory.mktemp("output")), tmp_path_factory.mktemp("model"))


@pytest.fixture(params=[False, True], ids=["shared_directory", "own_disks"])
def job(request, runner, tmp_path, rendezvous, key_file):
    if runner.run_command("unshare", "-Urm", "mount", "--bind", tmp_path, tmp_path).exit_status != 0:
        pytest.skip("mount namespaces are unavailable")
    job = OutputJob(runner, tmp_path, rendezvous, key_file, root=tmp_path, has_own_disks=request.param)
    if (disk := LoopDisk(runner, tmp_path)).is_mounted:
        job.root, job.disk = disk.path, disk
    return job


@pytest.fixture(params=["application", pytest.param("image", marks=needs_images)])
def forecast(request, job, model, agent_events):
    return Forecast(job, model, agent_events, request.param)


def test_kills_at_random_moments(forecast):
    job, generator = forecast.job, random.Random(29)
    forecast.start_hosts(0, "--max-restarts", 2 * KILL_COUNT, "--restart-on-survivors", "no")
    killed_pids = set()
    for kill_count in range(KILL_COUNT):
        rank = generator.randrange(RANK_COUNT)
        job.wait_for_output("restarting the job", kill_count * RANK_COUNT)
        pid = wait_until(partial(find_new_pid, job.jobs[rank], killed_pids), f"a new process of rank {rank}")
        time.sleep(generator.uniform(0, MAX_KILL_DELAY_S))
        killed_pids |= {process.pid for host in job.jobs.values() for process in host.list_ranks().values()}
        send_signal_if_alive(pid, signal.SIGKILL)
    job.wait_for_output("restarting the job", KILL_COUNT * RANK_COUNT)
    forecast.finish(range(RANK_COUNT))


def test_loss_of_the_node_of_a_writer(forecast):
    forecast.start_hosts(1)
    forecast.wait_for_checkpoint(RANK_COUNT + 1)
    forecast.job.kill_hosts(1)
    forecast.finish([0, 2, SPARE])
    assert "resuming from" in forecast.job.read_stderr()


def test_power_loss(forecast):
    job, disk = forecast.job, forecast.job.disk
    if disk is None:
        pytest.skip("this user cannot mount ext4 on a loop device")
    forecast.start_hosts(0)
    forecast.wait_for_checkpoint(RANK_COUNT)
    for host in range(RANK_COUNT):
        job.signal_host(host, signal.SIGSTOP)
    disk.cut_power()
    job.kill_hosts(*range(RANK_COUNT))
    disk.remount()
    forecast.start_hosts(0, "--resume")
    forecast.finish(range(RANK_COUNT))
