"""A receive may match a message from after an isave, as long as the program learns of that only after its own isave."""

import pytest

from support.paths import get_program_path


def run_job(runner, tmp_path, mode, count=1, node_count=2):
    options = ["-n", 2, "--virtual-nodes", node_count, "--checkpoint-dir", tmp_path / "checkpoints"]
    return runner.run_mpiexec(*options, get_program_path("later_message"), mode, count)


@pytest.mark.parametrize("node_count", [1, 2])
@pytest.mark.parametrize(("mode", "count"), [("open", 1), ("open", 1 << 20), ("persistent", 1)])
def test_an_open_receive_of_a_later_message_fails_no_save(runner, tmp_path, mode, count, node_count):
    result = run_job(runner, tmp_path, mode, count, node_count)
    assert (result.exit_status, result.stdout) == (0, f"value {count}\n" * 2), result


@pytest.mark.parametrize(
    ("mode", "text"),
    [
        ("inspected", "rank 0 sent it afterwards"),
        ("probed", "rank 0 sent it afterwards"),
        ("freed", "rank 0 sent it afterwards"),
        ("unreceived", "1 sent before it had not been received"),
    ],
)
def test_a_message_that_crosses_the_save_still_fails_it(runner, tmp_path, mode, text):
    result = run_job(runner, tmp_path, mode)
    assert result.exit_status == 1 and text in result.stderr, result


@pytest.mark.parametrize("mode", ["registered", "mapped"])
def test_a_later_message_is_not_saved(runner, tmp_path, mode):
    result = run_job(runner, tmp_path, mode)
    assert result.exit_status == 1 and "rank 0 sent it afterwards" in result.stderr, result
