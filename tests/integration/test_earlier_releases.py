"""The programs of each release's docs/porting.md, rebuilt unchanged, resume the checkpoints of that release.

Never regenerate a fixture: it stands for what users already have. The three programs are the same in all releases.
For each of them a tar file has the --checkpoint-dir of one job and the --archive-dir of another, both finished and with
4 ranks on 4 nodes. format_5 also has two saves of one state by checkpoint_client, with an input file in their output
sections, and the second with a base layer.
"""

import shutil
from dataclasses import replace

import pytest

from support.paths import SOURCE_DIRECTORY, get_tool_path
from support.toolchain import requires_fortran, run_checked

FIXTURE_DIRECTORY = SOURCE_DIRECTORY / "tests" / "fixtures" / "releases"


def unpack_fixture(runner, release, name, directory):
    run_checked(
        runner, "tar", "-xf", FIXTURE_DIRECTORY / f"{release}.tar.gz", "--strip-components=1", name, cwd=directory
    )


@pytest.mark.parametrize(
    ("release", "redundancy", "has_archive"),
    [("f333647", 1, False), ("24d291d", 2, True), ("b15c303", 2, True), ("format_5", 2, True)],
)
@pytest.mark.parametrize(
    ("source", "wrapper", "expected_total"),
    [
        ("regions.c", "mpicc", "40100.000000"),
        pytest.param("regions.f90", "mpifort", "40100.000000", marks=requires_fortran),
        pytest.param("restart_files.f90", "mpifort", "1275", marks=requires_fortran),
    ],
)
def test_program_resumes(runner, tmp_path, release, redundancy, has_archive, source, wrapper, expected_total):
    def check_resume(node_count, *options):
        layout = ("-n", 4, "--virtual-nodes", node_count, "--checkpoint-dir", "checkpoints")
        output = run_checked(runner, get_tool_path("mpiexec"), *layout, *options, "--resume", "./model", cwd=tmp_path)
        assert output == f"resumed at step 40\ntotal {expected_total}\n"

    unpack_fixture(runner, release, source.replace(".", "_"), tmp_path)
    run_checked(runner, get_tool_path(wrapper), "-O2", FIXTURE_DIRECTORY / source, "-o", "model", cwd=tmp_path)
    listing = run_checked(runner, get_tool_path("libra"), "checkpoints", tmp_path / "checkpoints")
    assert listing.count(f"complete, survives the loss of {redundancy} disk") == 2
    for node_index in range(redundancy):
        shutil.rmtree(tmp_path / "checkpoints" / f"node-{node_index}")
    check_resume(4)
    if has_archive:
        shutil.rmtree(tmp_path / "checkpoints")
        check_resume(2, "--archive-dir", "archive")


@pytest.mark.parametrize("lost_nodes", [[], [0, 2]], ids=str)
def test_resumes_from_the_layers_of_format_version_5(runner, checkpoint_client, lost_nodes):
    client = replace(checkpoint_client, rank_count=4, node_count=4, byte_count=1_200_000)
    unpack_fixture(runner, "format_5", "layers", client.directory.parent)
    assert client.find_files(0, "checkpoint-1-2/base-1-rank-0")
    client.erase_disks(*lost_nodes)
    assert client.collect_results("restore save=43", "--resume") == ["restore 42 intact", "save 43 ok"]
