"""--label and its synonyms start each line of output with its rank."""

import pytest


@pytest.mark.parametrize("option", ["-l", "--label", "-prepend-rank", "--tag-output"])
def test_each_line_of_both_streams_has_its_rank(runner, option):
    script = "printf 'a\\n\\nb %s' $LIBRA_RANK; echo c >&2"
    result = runner.run_mpiexec(option, "-n", 2, "sh", "-c", script)
    expected = ["[0] ", "[0] a", "[0] b 0", "[1] ", "[1] a", "[1] b 1"]
    assert (sorted(result.stdout.splitlines()), sorted(result.stderr.splitlines())) == (expected, ["[0] c", "[1] c"])


def test_line_that_arrives_in_parts_has_one_label(runner, tmp_path):
    script = "printf first; until [ -e continue ]; do sleep 0.02; done; echo ' second'"
    job = runner.start_mpiexec("-prepend-pattern", "%r: ", "sh", "-c", script, cwd=tmp_path)
    job.wait_for_output("first")
    (tmp_path / "continue").touch()
    assert job.wait().stdout == "0: first second\n"


def test_large_output_of_several_nodes_keeps_its_lines(runner):
    result = runner.run_mpiexec("-l", "-n", 4, "--virtual-nodes", 2, "seq", 20000)
    lines = result.stdout.splitlines()
    assert len(lines) == 80000
    for rank in range(4):
        assert [line for line in lines if line.startswith(f"[{rank}] ")] == [f"[{rank}] {n + 1}" for n in range(20000)]


def test_messages_of_mpiexec_have_no_label(runner):
    result = runner.run_mpiexec("-l", "sh", "-c", "kill -KILL $$")
    assert result.stderr.startswith("mpiexec: rank 0 failed")
