"""`libra checkpoints D --extract DIRECTORY`."""

import shutil
from dataclasses import replace

import pytest

from support.paths import SOURCE_DIRECTORY, get_tool_path


@pytest.fixture
def client(checkpoint_client):
    return replace(checkpoint_client, rank_count=6, node_count=5)


def extract(client, *options):
    return client.runner.run_command(get_tool_path("libra"), "checkpoints", client.directory, *options)


def check_rank(client, output_directory, rank, step):
    expected = bytes((index % 251 + step * 7 + rank * 31) % 256 for index in range(client.byte_count))
    assert (output_directory / f"rank-{rank}/regions/state").read_bytes() == expected
    assert (output_directory / f"rank-{rank}/files/restart/{step}").read_bytes() == expected


@pytest.mark.parametrize(("options", "step"), [([], 2), (["--step", 1], 1)])
def test_extracts_every_rank_although_two_disks_are_lost(client, tmp_path, options, step):
    client.collect_results("files save=1 save=2")
    for node_index in (0, 1):
        shutil.rmtree(client.directory / f"node-{node_index}")
    result = extract(client, "--extract", tmp_path / "output", *options)
    assert (result.exit_status, result.stderr) == (0, "")
    assert sorted(path.name for path in (tmp_path / "output").iterdir()) == [f"rank-{rank}" for rank in range(6)]
    for rank in range(client.rank_count):
        check_rank(client, tmp_path / "output", rank, step)


def test_extracts_the_remaining_ranks_and_names_the_lost_ones(client, tmp_path):
    client.collect_results("files save=1")
    for node_index in (0, 1, 2):
        shutil.rmtree(client.directory / f"node-{node_index}")
    result = extract(client, "--extract", tmp_path / "output")
    assert result.exit_status == 1 and "missing ranks 0-3" in result.stderr
    check_rank(client, tmp_path / "output", 5, 1)


def test_extracts_format_version_1(client, tmp_path):
    shutil.copytree(SOURCE_DIRECTORY / "tests" / "fixtures" / "checkpoint_format_1", client.directory)
    assert extract(client, "--extract", tmp_path / "output").exit_status == 0
    check_rank(replace(client, byte_count=1000), tmp_path / "output", 2, 42)


@pytest.mark.parametrize(
    ("options", "exit_status", "expected"),
    [
        (["--extract", "."], 1, "is not empty"),
        (["--extract", "new", "--step", 9], 1, "no checkpoint of --step=9"),
        (["--extract", ""], 2, "--extract"),
        (["--extract", "--step", 1], 2, "--extract"),
        (["--step", 1], 2, "--extract"),
    ],
)
def test_refuses_bad_arguments_and_writes_nothing(client, tmp_path, monkeypatch, options, exit_status, expected):
    client.collect_results("save=1")
    monkeypatch.chdir(tmp_path)
    result = extract(client, *options)
    assert result.exit_status == exit_status and expected in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == [client.directory.name]
