"""A process of one job does not become part of another with the same key, rendezvous address and layout."""

from support.join_mode import create_join_options
from support.paths import get_tool_path
from support.supervised import SUPERVISED


def test_a_rerun_with_other_arguments_is_refused(join_job, tmp_path):
    stop_file = tmp_path / "stop"
    options = ["--restart-on-survivors", "no"]  # Otherwise the job may end before the last rerun has joined.
    join_job.start_hosts(3, 0, *options, SUPERVISED, "run", 0, stop_file)
    join_job.wait_for_output("ready", 3)
    join_job.kill_hosts(2)
    first_arguments = join_job.arguments
    join_job.arguments = ["--spare-nodes", 0, *options, SUPERVISED, "identity"]
    join_job.start_host(2)
    result = join_job.jobs[2].wait()
    assert (result.exit_status, result.stdout) == (1, "")
    assert "--node-index 2 cannot join the running job" in result.stderr
    stop_file.touch()
    join_job.arguments = first_arguments
    join_job.start_host(2)
    join_job.wait_for_success()


def test_a_job_without_checkpoints_refuses_a_spare_with_other_arguments(join_job, tmp_path):
    def start_host(host, *arguments):
        options = create_join_options(1, host, join_job.rendezvous, join_job.key_file)
        join_job.start_command(host, get_tool_path("mpiexec"), *options, "--spare-nodes", 1, SUPERVISED, *arguments)

    stop_file = tmp_path / "stop"
    start_host(0, "run", 0, stop_file)
    join_job.wait_for_output("ready")
    start_host(1, "identity")
    assert "--node-index 1 cannot join the running job" in join_job.jobs[1].wait().stderr
    stop_file.touch()
    join_job.wait_for_success([0])


def test_a_late_rerun_is_refused_by_a_job_in_another_directory(join_job, tmp_path):
    (tmp_path / "stop").touch()
    join_job.start_hosts(3, 0, SUPERVISED, "run", 0, tmp_path / "stop")
    join_job.wait_for_success()
    join_job.start_host(2)
    join_job.arguments = ["--spare-nodes", 0, SUPERVISED, "identity"]
    for host in (0, 1):
        join_job.start_host(host, disk=10 + host)
    result = join_job.jobs[2].wait()
    assert (result.exit_status, result.stdout) == (1, "")
    assert "a job that has ended" in result.stderr
    join_job.start_host(2, disk=12)
    join_job.wait_for_success([10, 11, 12])


def test_one_of_two_nodes_of_a_resume_may_be_a_new_host_with_another_command(join_job, checkpoint_client):
    program = checkpoint_client.create_program_arguments("restore save=1")
    join_job.start_hosts(2, 0, *program)
    join_job.wait_for_success()
    join_job.arguments = ["--resume", *program]
    join_job.start_host(0)
    join_job.arguments = ["--resume", "env", *program]
    join_job.start_host(1, disk=11)
    join_job.wait_for_success([0, 11])
