"""--resume-or-start refuses to continue a run whose input has been edited."""

import pytest

from support.paths import get_program_path


class Case:
    """Every rank reads the namelist and the pointer file, which only rank 1 writes. The run is left unfinished."""

    def __init__(self, runner, directory):
        self.runner = runner
        self.directory = directory
        self.saves = directory / "saves"
        for name in ("namelist", "pointer", "late"):
            (directory / name).write_text("first")
        self.commands = [
            "register",
            "open-mode=r:namelist",
            "open-mode=r:pointer",
            "restore",
            "1@shell=echo $$ >pointer",
        ]
        self.commands += ["save=1", "open-mode=r:late", "save=2", "0@shell=kill -KILL $PPID", "restore"]
        assert "starting from the beginning" in self.run_job("--resume-or-start")

    def run_job(self, *options):
        arguments = ["-n", 2, "--virtual-nodes", 2, "--max-restarts", 0, "--checkpoint-dir", self.saves, *options]
        result = self.runner.run_mpiexec(
            *arguments, get_program_path("checkpoint_commands"), *self.commands, cwd=self.directory
        )
        return result.stdout + result.stderr

    def is_continued(self, *options):
        return "rank 0: restore 2 ok" in self.run_job(*options)


@pytest.fixture
def case(runner, tmp_path):
    return Case(runner, tmp_path)


def test_an_edited_input_is_refused_until_a_resume_has_read_it(case, tmp_path):
    (tmp_path / "namelist").write_text("other")
    output = case.run_job("--resume-or-start")
    assert f"{tmp_path}/namelist has changed since the run" in output and "rank 0: " not in output
    assert case.is_continued("--resume")
    assert case.is_continued("--resume-or-start")


def test_the_input_of_another_working_directory_is_compared(case, tmp_path):
    case.directory = tmp_path / "other"
    case.directory.mkdir()
    for name, text in (("namelist", "other"), ("pointer", "first")):
        (case.directory / name).write_text(text)
    assert f"{tmp_path}/other/namelist has changed" in case.run_job("--resume-or-start")


def test_other_changes_are_no_edit_of_an_input(case, tmp_path):
    (tmp_path / "namelist").unlink()
    (tmp_path / "namelist").write_text("first")
    (tmp_path / "late").write_text("other")
    assert case.is_continued("--resume-or-start")
