"""A resume takes the last confirmed checkpoint or refuses, whatever the disks at hand hold."""

import errno
import os
import shlex
import shutil
import signal
from dataclasses import replace

import pytest

from support.archive import Archive
from support.join_job import JoinJob
from support.paths import SOURCE_DIRECTORY
from support.waiting import wait_until


@pytest.fixture
def client(checkpoint_client):
    return replace(checkpoint_client, rank_count=2, node_count=2, byte_count=1000)


@pytest.fixture
def archive(runner, tmp_path, monkeypatch):
    archive = Archive(runner, tmp_path / "shared")
    archive.enable_faults(monkeypatch)
    return archive


@pytest.fixture
def hosts(runner, tmp_path, rendezvous, key_file):
    return JoinJob(runner, tmp_path, rendezvous, key_file)


def remove_files(client, pattern):
    for node_index in range(client.node_count):
        for path in client.find_files(node_index, pattern):
            path.unlink()


@pytest.mark.parametrize("has_marker", [True, False], ids=["killed", "finished_without_marker"])
def test_lost_commit_records_of_the_last_checkpoint_refuse_the_resume(client, has_marker):
    client.run_script("restore save=1 save=2" + (" kill" if has_marker else ""), "--max-restarts", 0)
    remove_files(client, "checkpoint-1-2/commit")
    for path in [] if has_marker else list(client.directory.glob("*/*/*/confirmed")):
        path.unlink()
    assert client.list_checkpoints().exit_status == 1
    assert "checkpoint-1-2/commit is missing; to go back to step 1" in client.get_refusal("--resume")
    assert client.collect_results("restore", "--allow-older-checkpoint") == ["restore 1 intact"]


@pytest.mark.parametrize("has_marker", [True, False])
def test_a_start_without_an_option_keeps_shards_without_commit_records(client, has_marker):
    client.run_script("restore save=1 kill", "--max-restarts", 0)
    remove_files(client, "checkpoint-1-1/commit")
    for path in [] if has_marker else list(client.directory.glob("*/*/*/confirmed")):
        path.unlink()
    assert "--discard-checkpoints" in client.get_refusal()
    assert client.find_files(0, "checkpoint-1-1/rank-0")


def test_a_run_that_only_spares_still_hold_stays_discarded(client, hosts):
    def run_hosts(node_count, spare_count, script, *options):
        hosts.start_hosts(node_count, spare_count, "-n", 2, *options, *client.create_program_arguments(script))
        hosts.wait_for_success()
        return hosts.read_stdout()

    run_hosts(2, 0, "restore save=1")
    run_hosts(1, 1, "restore save=9", "--discard-checkpoints")
    hosts.swap_disks(0, 1)
    hosts.start_hosts(1, 1, "-n", 2, "--resume", *client.create_program_arguments("restore"))
    assert "on the spare with --node-index 1" in hosts.jobs[0].wait().stderr
    hosts.jobs[1].wait()
    assert any(hosts.get_disk_path(0).glob("*/*/checkpoint-1-1/commit"))
    hosts.swap_disks(0, 1)
    assert run_hosts(1, 1, "restore", "--resume").count("restore 9 intact") == 2


def test_a_job_that_has_finished_on_the_host_of_a_spare_is_refused(client, hosts):
    program = client.create_program_arguments("restore save=1")
    hosts.start_hosts(1, 0, *program)
    hosts.wait_for_success()
    shutil.copytree(hosts.get_disk_path(0), hosts.get_disk_path(1))
    (record_path,) = hosts.get_disk_path(0).glob("*/*/attempt-1/record")
    record_path.unlink()
    hosts.start_hosts(1, 1, "--resume-or-start", *program)
    assert "a job that has finished" in hosts.jobs[0].wait().stderr


@pytest.mark.parametrize("is_archive_full", [False, True])
def test_an_old_scratch_directory_is_refused_beside_an_archive_that_another_job_has_unsealed(
    client, archive, is_archive_full
):
    client.collect_results("restore save=1", *archive.options)
    if is_archive_full:
        archive.faults.fail_calls("mkdir", "shared/*/attempt-2", errno.ENOSPC)
    else:
        assert "ranks, but this job has 3" in replace(client, rank_count=3).run_script("restore", "--resume").stdout
        archive.faults.fail_calls("open_new", "shared/*rank-*", errno.ENOSPC)
    other_client = replace(client, directory=client.directory.with_name("other"))
    assert "save 2 ok" in other_client.run_script("restore save=2", "--resume", *archive.options).stdout
    archive.faults.clear_rules()
    assert "is not sealed" in client.get_refusal("--resume", *archive.options)


@pytest.mark.parametrize(
    ("call", "pattern", "error_number"),
    [("write", "checkpoints/*rank-*", errno.ENOSPC), ("open*", "shared/*/rank-*", errno.ESTALE)],
    ids=["full_scratch", "read_error"],
)
def test_a_failed_copy_from_the_archive_does_not_give_up_an_intact_checkpoint(
    client, archive, call, pattern, error_number
):
    for script, options in (("restore save=1", []), ("restore save=2", ["--resume"])):
        client.collect_results(script, *options, *archive.options)
    shutil.rmtree(client.directory)
    archive.faults.fail_calls(call, pattern, error_number)
    refusal = client.get_refusal("--allow-older-checkpoint", *archive.options)
    assert "step 2 is missing ranks 0-1, which cannot be copied" in refusal and os.strerror(error_number) in refusal
    archive.faults.clear_rules()
    assert client.collect_results("restore", "--allow-older-checkpoint", *archive.options) == ["restore 2 intact"]


def test_a_job_that_is_lost_before_its_rollback_prints_a_command_that_goes_back(client, disk_faults, runner):
    client = replace(client, node_count=1)
    client.collect_results("restore save=1 save=2")
    disk_faults.hang_calls("open*", "checkpoints/*/checkpoint-1-1/rank-0")
    job = client.start_script("restore", "--resume-from", 1)
    disk_faults.wait_for_injection()
    for process in job.list_processes():
        if process.parent_pid == job.process.pid:
            os.kill(process.pid, signal.SIGKILL)
    command = job.wait().stderr.partition(" run: ")[2].splitlines()[0]
    disk_faults.clear_rules()
    assert client.get_results(runner.run_command(*shlex.split(command))) == ["restore 1 intact"]


def test_the_only_node_confirms_its_first_save_once_the_spare_knows_of_it(client, hosts):
    hosts.start_hosts(1, 0, *client.create_program_arguments("save=1 save=2"))
    hosts.wait_for_success()
    script = "restore gate=1 isave=3 gate=2 status gate=3 status wait"
    hosts.start_hosts(1, 1, "--resume", *client.create_program_arguments(script))
    hosts.wait_for_output("restore 2 intact")
    wait_until(lambda: (hosts.get_disk_path(1) / "node-1" / "vote").exists(), "the spare to join")
    (oldest_path,) = hosts.get_disk_path(0).glob("*/*/checkpoint-1-1")
    hosts.signal_host(1, signal.SIGSTOP)
    client.open_gate(1)
    # The storage thread deletes it after it has passed on the verdict, and each line passes through the agent.
    wait_until(lambda: not oldest_path.exists(), "the deletion of the oldest checkpoint")
    for line_count, gate in enumerate((2, 3), start=1):
        client.open_gate(gate)
        hosts.wait_for_output("rank 0: request ", line_count)
    assert "request finished" not in hosts.read_stdout()
    hosts.signal_host(1, signal.SIGCONT)
    hosts.wait_for_success()
    assert "wait ok" in hosts.read_stdout()


def test_resume_or_start_compares_the_files_that_arguments_name(client, runner, tmp_path):
    def run_case(name):
        options = ["--checkpoint-dir", client.directory, "--max-restarts", 0, "--resume-or-start"]
        return runner.run_mpiexec(*options, "sh", "model", "output", cwd=tmp_path / name)

    program = shlex.join(map(str, client.create_program_arguments("restore save=7 kill")))
    for name in ("a", "b"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "model").write_text(f'touch "$1"; exec {program}')
    run_case("a")
    assert f"{tmp_path}/a/model output'" in run_case("b").stderr
    assert "restore 7 intact" in run_case("a").stdout
    (tmp_path / "a" / "output").unlink()
    assert "restore 7 intact" in run_case("a").stdout


def run_with_argument(client, directory, argument):
    program = shlex.join(map(str, client.create_program_arguments("restore save=7 kill")))
    options = ["--checkpoint-dir", client.directory, "--max-restarts", 0, "--resume-or-start"]
    return client.runner.run_mpiexec(*options, "sh", "-c", f"exec {program}", "sh", argument, cwd=directory)


@pytest.mark.parametrize("argument", ["namelist", "--input=namelist"])
def test_resume_or_start_follows_the_links_of_arguments(client, tmp_path, argument):
    for name, target in (("first", "storm"), ("second", "storm"), ("third", "calm")):
        (tmp_path / target).touch()
        (tmp_path / name).mkdir()
        (tmp_path / name / "namelist").symlink_to(tmp_path / target)
    run_with_argument(client, tmp_path / "first", argument)
    shutil.rmtree(tmp_path / "first")
    assert "restore 7 intact" in run_with_argument(client, tmp_path / "second", argument).stdout
    assert "another command" in run_with_argument(client, tmp_path / "third", argument).stderr
    (tmp_path / "third" / "namelist").rename(tmp_path / "second" / "namelist")  # as a link to the latest output
    assert "restore 7 intact" in run_with_argument(client, tmp_path / "second", argument).stdout


@pytest.mark.parametrize("argument", ["mesh", "--input=mesh"])
@pytest.mark.parametrize("cases_with_namelist", [["storm", "calm"], ["storm"], ["calm"]], ids="+".join)
def test_cases_that_link_one_input_do_not_continue_each_other(client, tmp_path, argument, cases_with_namelist):
    (tmp_path / "mesh").touch()
    for name in ("storm", "calm"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "mesh").symlink_to(tmp_path / "mesh")
    for name in cases_with_namelist:
        (tmp_path / name / "namelist").write_text(name)
    run_with_argument(client, tmp_path / "storm", argument)
    assert "another command" in run_with_argument(client, tmp_path / "calm", argument).stderr
    assert "restore 7 intact" in run_with_argument(client, tmp_path / "storm", argument).stdout


def test_cases_with_an_input_directory_after_an_equals_sign_do_not_continue_each_other(client, tmp_path):
    for name in ("storm", "calm"):
        (tmp_path / name / "input").mkdir(parents=True)
    run_with_argument(client, tmp_path / "storm", "--input=input")
    assert "another command" in run_with_argument(client, tmp_path / "calm", "--input=input").stderr


@pytest.mark.parametrize("names", [("dt=5", "5"), ("5", "dt=5")], ids=["whole_word", "value"])
def test_resume_or_start_continues_after_the_file_of_a_word_with_an_equals_sign_is_deleted(client, tmp_path, names):
    (tmp_path / names[0]).touch()
    run_with_argument(client, tmp_path, "dt=5")
    (tmp_path / names[0]).rename(tmp_path / names[1])
    assert "restore 7 intact" in run_with_argument(client, tmp_path, "dt=5").stdout


def test_another_command_does_not_finish_the_job_of_a_version_1_checkpoint(client):
    shutil.copytree(SOURCE_DIRECTORY / "tests" / "fixtures" / "checkpoint_format_1", client.directory)
    client = replace(client, rank_count=3)
    assert client.collect_results("files restore barrier", "--resume") == ["restore 42 intact"]
    assert client.collect_results("files restore", "--resume-or-start") == ["restore 42 intact"]


def test_a_failed_and_an_interrupted_first_save_are_no_checkpoint(client, disk_faults):
    disk_faults.fail_calls("open_new", "checkpoints/node-1/*/commit.tmp", errno.ENOSPC)
    job = client.start_script("restore save=1 gate=1 save=2")
    job.wait_for_output("the save of step 1 failed", 2)
    disk_faults.clear_rules()
    disk_faults.hang_calls("open_new", "checkpoints/*/commit.tmp")
    client.open_gate(1)
    disk_faults.wait_for_injection("node-0")
    job.kill_processes()
    disk_faults.clear_rules()
    assert client.collect_results("restore", "--resume-or-start") == ["restore none"]


def test_a_save_whose_failure_no_disk_can_record_is_not_called_failed(client, disk_faults):
    client = replace(client, rank_count=1, node_count=1)
    job = client.start_script("restore gate=1 save=1")
    job.wait_for_output("restore none")
    disk_faults.hang_calls("rename", "checkpoints/*/commit")
    client.open_gate(1)
    disk_faults.wait_for_injection()
    disk_faults.write_rules([f"fsync fail {errno.EIO} {client.directory}/*\n"])
    assert "the save of step 1 is not confirmed, but a restart may use it" in job.wait().stdout


def test_the_files_of_a_full_node_outlast_its_exit(client, hosts, disk_faults):
    options = ["-ppn", 2, "--restart-timeout", 2, "--grace-period", 1]
    hosts.start_hosts(4, 0, *options, *client.create_program_arguments("restore save=1 sleep"))
    hosts.wait_for_output("save 1 ok", 8)
    disk_faults.fail_calls("open_new", "disk3/*/rank-*.tmp", errno.ENOSPC)
    hosts.kill_hosts(1, 2)
    hosts.wait_for_output("restore 1 intact", 8)


def test_a_confirmed_checkpoint_that_a_job_on_an_old_disk_has_voided_refuses_the_resume(client, tmp_path):
    job = client.start_script("restore save=1 gate=1 save=2")
    job.wait_for_output("save 1 ok", 2)
    old_client = replace(client, directory=tmp_path / "old")
    for path in client.directory.glob("node-*/job-*"):
        shutil.copytree(path, old_client.directory / path.relative_to(client.directory))
    client.open_gate(1)
    assert job.wait().exit_status == 0
    assert old_client.collect_results("restore", "--resume") == ["restore 1 intact"]
    client.erase_disks(1)
    (old_client.directory / "node-1").rename(client.directory / "node-1")
    assert "checkpoint-1-2 was confirmed" in client.get_refusal("--resume")
    for option in ("--allow-older-checkpoint", "--resume"):
        assert client.collect_results("restore", option) == ["restore 1 intact"]


def mix_branches(client, tmp_path, own_steps, other_steps):
    """Continues step 1 in two copies of the directory, with one job per list of steps, and exchanges node 1's disk."""
    other_client = replace(client, directory=tmp_path / "other")
    client.collect_results("save=1")
    shutil.copytree(client.directory, other_client.directory)
    for branch_client, jobs in ((other_client, other_steps), (client, own_steps)):
        for steps in jobs:
            branch_client.collect_results("restore " + " ".join(f"save={step}" for step in steps), "--resume")
    client.erase_disks(1)
    shutil.copytree(other_client.directory / "node-1", client.directory / "node-1")


@pytest.mark.parametrize("option", [None, "--allow-older-checkpoint"])
def test_a_disk_with_an_abandoned_branch_does_not_replace_a_later_step(client, tmp_path, option):
    mix_branches(client, tmp_path, [[48, 49, 50]], [[4], [], [5]])
    assert "different jobs have continued to step 50" in client.get_refusal("--resume")
    if option is None:
        client.erase_disks(1)
    assert client.collect_results("restore", option or "--resume") == [f"restore {5 if option else 50} intact"]


def test_a_disk_with_an_abandoned_earlier_step_does_not_prevent_a_resume(client, tmp_path):
    mix_branches(client, tmp_path, [[], [], [49, 50]], [[4, 5]])
    assert client.collect_results("restore", "--resume") == ["restore 50 intact"]
