"""Checkpoints keep the program files and the mpiexec of their images, so an update of either voids no image."""

import os
import shutil
import signal
import stat
from pathlib import Path

import pytest

from support.daemons import run_sshd
from support.image_job import create_other_build, needs_images
from support.paths import BUILD_DIRECTORY, get_program_path, get_tool_path

pytestmark = needs_images


def replace_file(path: Path) -> None:
    """Puts other contents at the path, as a package manager does."""
    new_path = path.with_suffix(".new")
    new_path.write_bytes(path.read_bytes() + b"updated")
    shutil.copymode(path, new_path)
    new_path.replace(path)


class Installation:
    """A private copy of Libra and of the model."""

    def __init__(self, image_job) -> None:
        self.image_job = image_job
        self.prefix = image_job.directory / "prefix"
        shutil.copytree(BUILD_DIRECTORY / "lib", self.prefix / "lib", symlinks=True)
        (self.prefix / "bin").mkdir()
        self.mpiexec = Path(shutil.copy(get_tool_path("mpiexec"), self.prefix / "bin"))
        self.model = Path(shutil.copy(get_program_path("unported_model"), image_job.directory))

    def start_job(self, *options, hosts=("--virtual-nodes", 3), last_model=None, interval_s=1000, **popen_options):
        """The two ranks of the last node run `last_model`."""
        image_job = self.image_job
        image_job.job = image_job.runner.start_command(
            *(self.mpiexec, *hosts, "--checkpoint-dir", image_job.checkpoint_directory),
            *("--checkpoint-interval", interval_s, *options),
            *("-n", 4, "./unported_model", image_job.directory, "files", ":"),
            *("-n", 2, last_model or "./unported_model", image_job.directory, "files"),
            cwd=image_job.directory,
            **popen_options,
        )
        return image_job.job

    def run_until_stopped(self, *options, **keywords) -> None:
        job = self.start_job(*options, **keywords)
        job.wait_for_output("started")
        job.process.terminate()
        assert job.wait().exit_status == 75

    def upgrade_libra(self) -> None:
        create_other_build(self.image_job.directory / "other").replace(self.mpiexec)
        for name in ("libmpi_abi.so.1", "libra_file_journal.so"):
            replace_file(self.prefix / "lib" / name)


@pytest.fixture
def installation(image_job):
    return Installation(image_job)


def list_stored_agents(directory: Path) -> list[Path]:
    return sorted(directory.glob("*/job-*/program-files/mpiexec-*"))


@pytest.mark.parametrize("source", ["checkpoint_directory", "archive"])
def test_image_resumes_after_an_upgrade_and_without_its_executable(image_job, installation, tmp_path, source):
    options = ("--archive-dir", tmp_path / "archive") if source == "archive" else ()
    installation.run_until_stopped(*options)
    assert len(list_stored_agents(image_job.checkpoint_directory)) == 3
    if source == "archive":
        model_contents = installation.model.read_bytes()
        copies = [path for path in (tmp_path / "archive").rglob("*") if path.is_file()]
        assert [model_contents in path.read_bytes() for path in copies].count(True) == 1
        assert all(stat.S_IMODE(path.stat().st_mode) == 0o600 for path in copies)
        shutil.rmtree(image_job.checkpoint_directory)
    installation.upgrade_libra()
    installation.model.unlink()

    job = installation.start_job(*options, "--resume", interval_s=0.05)
    image_job.wait_for_restore()
    assert "another build of Libra has saved the image" in job.read_stderr()
    os.kill(image_job.list_agents_by_rank()[-1], signal.SIGKILL)
    image_job.wait_for_restore(2)
    assert "warning: node" not in image_job.finish().stderr


def test_spare_gets_a_program_that_only_the_lost_node_has_run(image_job, installation, tmp_path):
    server = Path(shutil.copy(installation.model, tmp_path / "server"))
    replace_file(server)
    installation.start_job("--spare-nodes", 1, last_model=server).wait_for_output("started")
    image_job.events.wait_for_connections(3, 1)
    assert image_job.run_tool("save").exit_status == 0
    replace_file(server)
    replace_file(installation.prefix / "lib" / "libmpi_abi.so.1")
    shutil.rmtree(next(image_job.checkpoint_directory.glob("node-2/job-*/program-files")))
    image_job.kill_node_of(5)
    image_job.job.wait_for_output("resuming from image 1")
    assert "restart 2" not in image_job.finish().stderr


def test_damaged_copy_is_replaced_from_another_node(image_job, installation):
    installation.run_until_stopped()
    model_contents = installation.model.read_bytes()
    copies = image_job.checkpoint_directory.glob("node-[01]/job-*/program-files/*")
    damaged_paths = [path for path in copies if path.read_bytes() == model_contents]
    assert len(damaged_paths) == 2
    for path in damaged_paths:
        path.write_bytes(model_contents[:-1] + b"?")
    installation.model.unlink()
    installation.start_job("--resume")
    image_job.finish()


def test_resume_names_a_changed_file_without_a_copy(image_job, installation):
    installation.run_until_stopped()
    for directory in image_job.checkpoint_directory.glob("*/job-*/program-files"):
        shutil.rmtree(directory)
    replace_file(installation.model)
    result = installation.start_job("--resume").wait()
    assert result.exit_status == 1 and f"the mapped file {installation.model} has changed" in result.stderr


@pytest.mark.parametrize("level", [0, 1])
def test_stored_agent_that_others_can_change_is_not_executed(image_job, installation, level):
    installation.run_until_stopped()
    installation.upgrade_libra()
    paths = [[path, path.parent][level] for path in list_stored_agents(image_job.checkpoint_directory)]
    for path in paths:
        path.chmod(0o770)
    result = installation.start_job("--resume").wait()
    assert result.exit_status == 2 and "mode 0770) can be changed by others" in result.stderr

    for path in paths:
        path.chmod(0o700)
    installation.start_job("--resume")
    image_job.finish()


def test_discard_starts_the_new_build(image_job, installation):
    installation.run_until_stopped()
    installation.upgrade_libra()
    for path in image_job.directory.glob("rank-*.txt"):
        path.unlink()
    installation.run_until_stopped("--discard-checkpoints")
    installation.start_job("--resume")
    assert "another build" not in image_job.finish().stderr


def test_remote_hosts_run_the_stored_agent_from_the_cache(image_job, installation, tmp_path):
    (tmp_path / "sshd").mkdir()
    with run_sshd(tmp_path / "sshd") as ssh_command:
        hosts = ("--ssh-command", ssh_command, "--hosts", "127.0.0.1:2,127.0.0.2:2,127.0.0.3:2")
        installation.run_until_stopped(hosts=hosts)
        installation.upgrade_libra()
        installation.start_job("--resume", hosts=hosts, environment={"XDG_CACHE_HOME": str(tmp_path / "cache")})
        assert f"continuing with {tmp_path}/cache/libra/mpiexec-" in image_job.finish().stderr
