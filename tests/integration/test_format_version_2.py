"""A checkpoint directory and a sealed archive of release 24d291d resume whole.

Never regenerate the fixtures: they stand for what users already have. Each is from a job of its own, with 5 ranks on
4 nodes, that has saved steps 41 and 42 and has finished.
"""

import shutil
from dataclasses import replace

import pytest

from support.archive import Archive
from support.paths import SOURCE_DIRECTORY

FIXTURE_DIRECTORY = SOURCE_DIRECTORY / "tests" / "fixtures" / "checkpoint_format_2"


@pytest.fixture
def client(checkpoint_client):
    return replace(checkpoint_client, rank_count=5, node_count=4, byte_count=500)


@pytest.fixture
def archive(runner, tmp_path):
    return Archive(runner, shutil.copytree(FIXTURE_DIRECTORY / "project", tmp_path / "project"))


@pytest.mark.parametrize(("node_count", "lost_nodes"), [(4, []), (4, [0, 2]), (2, [3])])
def test_resumes_from_the_checkpoint_directory(client, node_count, lost_nodes):
    shutil.copytree(FIXTURE_DIRECTORY / "scratch", client.directory)
    assert client.list_kept_steps() == [42, 41]
    client.erase_disks(*lost_nodes)
    client = replace(client, node_count=node_count)
    assert client.collect_results("files restore save=43", "--resume") == ["restore 42 intact", "save 43 ok"]
    assert client.list_kept_steps() == [43, 42]


@pytest.mark.parametrize("node_count", [4, 3])
def test_resumes_from_the_archive_alone(client, archive, node_count):
    assert archive.is_sealed()
    results = replace(client, node_count=node_count).collect_results(
        "files restore save=43", "--resume", *archive.options
    )
    assert results == ["restore 42 intact", "save 43 ok"]
    assert archive.is_sealed() and "step 43" in archive.list_checkpoints()


def test_goes_back_to_the_earlier_checkpoint_of_the_archive(client, archive):
    assert client.collect_results("files restore", "--resume-from", 41, *archive.options) == ["restore 41 intact"]
