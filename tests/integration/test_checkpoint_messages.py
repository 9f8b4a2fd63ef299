"""What a job and `libra status` say about the checkpoint."""

from support.paths import get_tool_path
from support.waiting import wait_until


def test_resume_or_start_says_that_it_starts_from_the_beginning(checkpoint_client):
    result = checkpoint_client.run_script("restore", "--resume-or-start")
    expected = f"--checkpoint-dir {checkpoint_client.directory} holds no checkpoint; starting from the beginning"
    assert result.stderr == f"mpiexec: {expected}\n"


def test_status_shows_the_redundancy_of_the_last_checkpoint(checkpoint_client, runner):
    checkpoint_client.start_script("save=731 sleep").wait_for_output("save 731 ok", checkpoint_client.rank_count)
    expected = "  checkpoint of step 731: survives the loss of 2 disks\n"
    wait_until(lambda: expected in runner.run_command(get_tool_path("libra"), "status").stdout, "the status line")
