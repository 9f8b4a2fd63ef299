"""A checkpoint directory and a sealed archive of format version 2 (release 24d291d) or 3 resume whole.

Never regenerate the fixtures: they stand for what users already have. Each is from a job of its own, with 5 ranks on
4 nodes, that has saved steps 41 and 42 and has finished. In version 3 a second job has saved step 42, the argument
`files` was a symbolic link, and the directory has discarded a run and records a missing archive.
The times of its attempt records are 0.
"""

import shutil
from dataclasses import replace

import pytest

from support.archive import Archive
from support.paths import SOURCE_DIRECTORY


@pytest.fixture(params=["checkpoint_format_2", "checkpoint_format_3"])
def fixture_directory(request):
    return SOURCE_DIRECTORY / "tests" / "fixtures" / request.param


@pytest.fixture
def client(checkpoint_client):
    return replace(checkpoint_client, rank_count=5, node_count=4, byte_count=500)


@pytest.fixture
def archive(runner, tmp_path, fixture_directory):
    return Archive(runner, shutil.copytree(fixture_directory / "project", tmp_path / "project"))


@pytest.mark.parametrize(("node_count", "lost_nodes"), [(4, []), (4, [0, 2]), (2, [3])])
def test_resumes_from_the_checkpoint_directory(client, fixture_directory, node_count, lost_nodes):
    shutil.copytree(fixture_directory / "scratch", client.directory)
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
