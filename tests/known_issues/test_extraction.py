"""Open bugs of `libra checkpoints --extract`."""

import pytest

from support.known_issues import require_setup
from support.paths import get_tool_path


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tool opens each shard only when it extracts it")
def test_an_extraction_survives_later_saves(checkpoint_client, runner, disk_faults, tmp_path):
    with require_setup():
        checkpoint_client.collect_results("save=1")
        disk_faults.hang_calls("mkdir", "output*")
        options = (checkpoint_client.directory, "--extract", tmp_path / "output")
        extraction = runner.start_command(get_tool_path("libra"), "checkpoints", *options)
        disk_faults.wait_for_injection("output")
        checkpoint_client.collect_results("restore save=2 save=3 save=4", "--resume")
        disk_faults.clear_rules()
        result = extraction.wait()
        assert result.exit_status == 0 or "No such file" in result.stderr, result
    assert result.exit_status == 0
