"""Files on a host's own disk after a restart on another disk."""

import shutil

import pytest

from support.buffered_files import build_cpp_program
from support.known_issues import require_setup


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the lost disk records that a closed file has grown")
def test_a_growing_file_that_is_created_afresh_on_another_disk_is_kept(runner, tmp_path):
    directory = tmp_path / "work"
    statements = f"""
        int64_t step; int found;
        assert(chdir("{directory}") == 0);
        std::ofstream("log") << "header\\n";
        MPIX_Checkpoint_register("level", &level, sizeof level);
        MPIX_Checkpoint_restore(&step, &found);
        if (!found) std::ofstream("log", std::ios::app) << "record\\n";
        MPIX_Checkpoint_save(step + 1);"""
    command = ("--checkpoint-dir", "saves", "--archive-dir", tmp_path / "archive", tmp_path / "model")
    with require_setup():
        build_cpp_program(runner, tmp_path, statements)
        for options in ([], ["--resume"]):
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir()
            result = runner.run_mpiexec(*options, *command, cwd=directory)
            assert result.exit_status == 0, result
        assert f"restored {directory / 'log'}" in result.stderr, result
    assert "header\nrecord\n" in [path.read_text() for path in directory.glob("log*")]
