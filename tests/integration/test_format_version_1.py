"""Checkpoints of the previous release open, damaged ones included.

Never regenerate the fixtures: they stand for the checkpoints that users already have. In that of three nodes,
node I + 1 has a copy of the shards of node I, and the ranks are 0-1, 2 and 3.
"""

import shutil
from dataclasses import replace
from pathlib import Path

import pytest

from support.checkpoint_client import corrupt_file
from support.paths import SOURCE_DIRECTORY

FIXTURE_DIRECTORY = SOURCE_DIRECTORY / "tests" / "fixtures"


@pytest.fixture
def client(checkpoint_client):
    shutil.copytree(FIXTURE_DIRECTORY / "checkpoint_format_1_three_nodes", checkpoint_client.directory)
    return replace(checkpoint_client, rank_count=4, byte_count=500)


def check_resumes_and_gains_redundancy(client):
    assert client.collect_results("files restore", "--resume") == ["restore 42 intact"]
    listing = client.list_checkpoints().stdout
    assert "survives the loss of 2 disks" in next(line for line in listing.splitlines() if "step 42" in line)
    client.erase_disks(0, 1)
    assert client.collect_results("files restore save=43", "--resume") == ["restore 42 intact", "save 43 ok"]


def test_opens_the_checkpoint_of_two_nodes(checkpoint_client):
    shutil.copytree(FIXTURE_DIRECTORY / "checkpoint_format_1", checkpoint_client.directory)
    client = replace(checkpoint_client, rank_count=3, node_count=2, byte_count=1000)
    assert "step 42, 3 ranks" in client.list_checkpoints().stdout
    assert client.collect_results("files restore", "--resume") == ["restore 42 intact"]


@pytest.mark.parametrize("node_count", [3, 4])
def test_opens_an_intact_checkpoint(client, node_count):
    assert client.list_kept_steps() == [42, 41]
    assert client.list_checkpoints().stdout.count("survives the loss of 1 disk") == 2
    assert "already holds a checkpoint (step 42" in client.get_refusal()
    check_resumes_and_gains_redundancy(replace(client, node_count=node_count))


@pytest.mark.parametrize("node_index", range(3))
def test_opens_a_checkpoint_without_one_disk(client, node_index):
    client.erase_disks(node_index)
    check_resumes_and_gains_redundancy(client)


@pytest.mark.parametrize("damage_file", [corrupt_file, Path.unlink])
@pytest.mark.parametrize(
    "names", [["0/rank-0", "1/rank-1", "2/rank-2", "2/rank-3"], ["0/commit", "1/commit"]], ids=["shards", "commits"]
)
def test_opens_a_checkpoint_with_one_intact_copy(client, names, damage_file):
    for name in names:
        damage_file(client.find_files(int(name[0]), f"checkpoint-1-2{name[1:]}")[0])
    check_resumes_and_gains_redundancy(client)


@pytest.mark.parametrize("damage_file", [corrupt_file, Path.unlink])
def test_names_the_rank_without_an_intact_copy(client, damage_file):
    for node_index in (1, 2):
        damage_file(client.find_files(node_index, "checkpoint-1-2/rank-2")[0])
    assert "step 42 is missing rank 2" in client.get_refusal("--resume")
    for path in client.directory.glob("*/*/checkpoint-1-2"):
        shutil.rmtree(path)
    assert client.collect_results("files restore", "--resume") == ["restore 41 intact"]


def test_resume_or_start_says_what_the_checkpoint_does_not_record(client):
    result = client.run_script("files restore", "--resume-or-start")
    assert client.get_results(result) == ["restore 42 intact"]
    assert "resuming from step 42; this checkpoint does not record its time, its job's command or" in result.stderr
    assert "a job that has finished" in client.get_refusal("--resume-or-start", script="files restore")


def remove_commit_records(client, keeps_second_checkpoint):
    for path in client.directory.glob("node-*/job-*/checkpoint-*/commit"):
        path.unlink()
    for path in [] if keeps_second_checkpoint else client.directory.glob("node-*/job-*/checkpoint-1-2"):
        shutil.rmtree(path)


@pytest.mark.parametrize("options", [[], ["--resume-or-start"]])
@pytest.mark.parametrize("name", ["commit", "rank-0"])
def test_starts_after_an_interrupted_first_save(client, name, options):
    (path,) = client.find_files(0, f"checkpoint-1-1/{name}")
    path.rename(path.parents[1] / "attempt-1" / f"{name}.tmp")
    remove_commit_records(client, keeps_second_checkpoint=False)
    assert "holds no checkpoint" in client.get_refusal("--resume")
    assert client.collect_results("restore", *options) == ["restore none"]


@pytest.mark.parametrize(("name", "keeps_second_checkpoint"), [("commit", True), ("rank-0", False)])
def test_an_interrupted_second_save_does_not_hide_lost_commit_records(client, name, keeps_second_checkpoint):
    (client.find_files(0, "attempt-1")[0] / f"{name}.tmp").touch()
    remove_commit_records(client, keeps_second_checkpoint)
    assert "holds an incomplete checkpoint" in client.get_refusal("--resume-or-start")
