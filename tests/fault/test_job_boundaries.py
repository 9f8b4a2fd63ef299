"""A process of one job does not become part of another with the same key, rendezvous address and layout."""

from support.supervised import SUPERVISED


def test_a_rerun_with_other_arguments_is_refused(join_job, tmp_path):
    stop_file = tmp_path / "stop"
    join_job.start_hosts(3, 0, SUPERVISED, "run", 0, stop_file)
    join_job.wait_for_output("ready", 3)
    join_job.kill_hosts(2)
    first_arguments = join_job.arguments
    join_job.arguments = ["--spare-nodes", 0, SUPERVISED, "identity"]
    join_job.start_host(2)
    result = join_job.jobs[2].wait()
    assert (result.exit_status, result.stdout) == (1, "")
    assert "--node-index 2 cannot join the running job" in result.stderr
    stop_file.touch()
    join_job.arguments = first_arguments
    join_job.start_host(2)
    join_job.wait_for_success()
