"""The checkpoint calls, the start modes and `libra checkpoints`, without faults."""

import shlex
import shutil
import stat
from dataclasses import replace
from pathlib import Path

import pytest

from support.checkpoint_client import corrupt_file
from support.paths import get_tool_path
from support.toolchain import requires_fortran, run_checked

ERR_BUFFER, ERR_COUNT, ERR_ARG, ERR_OTHER, ERR_IO, ERR_NO_MEM, ERR_NOT_SAME = 1, 2, 13, 16, 35, 39, 40


@pytest.fixture
def client(checkpoint_client):
    return checkpoint_client


@pytest.mark.parametrize(("rank_count", "node_count"), [(1, 1), (3, 1), (2, 2), (5, 3), (12, 11)])
def test_restores_regions_and_files(client, rank_count, node_count):
    client = replace(client, rank_count=rank_count, node_count=node_count)
    results = client.collect_results("files restore save=1 isave=2 wait restore save=3")
    assert results == ["restore none", "save 1 ok", "wait ok", "restore 2 intact", "save 3 ok"]
    assert client.collect_results("files check-files=3 restore", "--resume") == ["has files", "restore 3 intact"]


def test_saves_an_empty_region(client):
    assert replace(client, byte_count=0).collect_results("save=1 restore") == ["save 1 ok", "restore 1 intact"]


def test_finalize_waits_for_isave(client):
    client.collect_results("isave=1")
    assert client.collect_results("restore", "--resume") == ["restore 1 intact"]


def test_a_save_without_a_restore_keeps_the_files(client):
    client.collect_results("files save=1")
    client.collect_results("save=2", "--resume")
    assert client.collect_results("check-files=1", "--resume") == ["has files"]


def test_keeps_two_private_checkpoints(client):
    client.collect_results("save=10 save=20 save=30")
    for node_index in range(client.node_count):
        assert [path.name for path in client.find_files(node_index, "checkpoint-*")] == [
            "checkpoint-1-2",
            "checkpoint-1-3",
        ]
    assert all(stat.S_IMODE(path.stat().st_mode) & 0o077 == 0 for path in client.directory.rglob("*"))
    listing = client.list_checkpoints()
    assert listing.exit_status == 0
    assert [line.split(", ")[0] for line in listing.stdout.splitlines()[1:]] == [
        "  checkpoint-1-3: step 30",
        "  checkpoint-1-2: step 20",
    ]
    assert listing.stdout.count("complete, survives the loss of 2 disks") == 2


@pytest.mark.parametrize(
    ("script", "error_class", "text"),
    [
        ("send=4@0 save=2 receive=0@4", ERR_OTHER, "a message crosses the save: 1 sent before it"),
        ("send=0@0 save=2 receive=0@0", ERR_OTHER, "a message crosses the save: 1 sent before it"),
        (
            "isave=2@0 send=1@0 receive=0@1 isave=2@1 wait",
            ERR_OTHER,
            "rank 0 sent it afterwards (tag 5 on MPI_COMM_WORLD)",
        ),
        ("send=1@0 ireceive=0@1 poll save=2 wait", ERR_OTHER, "matched receive requests that are still active"),
        ("ibarrier poll save=2 wait", ERR_OTHER, "a nonblocking collective is active"),
        ("save=2@0 save=7@1", ERR_NOT_SAME, "rank 0 passed step=2, but rank 1 passed step=7"),
    ],
)
def test_an_invalid_save_fails_on_every_rank(client, script, error_class, text):
    client = replace(client, rank_count=5 if "@4" in script else 2, node_count=2)
    result = client.run_script(f"save=1 {script} restore save=3")
    assert result.exit_status == 0, result.stderr
    for expected in (f"error {error_class}: ", text, "restore 1 intact", "save 3 ok"):
        assert result.stdout.count(expected) == client.rank_count, result.stdout


def test_a_receive_may_be_posted_before_the_save_for_a_later_message(client):
    client = replace(client, rank_count=2, node_count=2)
    assert client.collect_results("ireceive=0@1 save=1 send=1@0 wait save=2") == ["save 1 ok", "wait ok", "save 2 ok"]


def test_an_active_collective_fails_the_save(client):
    result = replace(client, rank_count=2, node_count=2).run_script("ibarrier@0 save=1 ibarrier@1 wait save=2")
    assert result.stdout.count("rank 0: a nonblocking collective is active") == 2
    assert result.stdout.count("save 2 ok") == 2


def test_mismatched_collectives_fail_the_save(client):
    result = replace(client, rank_count=2, node_count=2).run_script("bcast=0@0 bcast=1@1 save=1 restore")
    assert result.stdout.count(f"save 1 error {ERR_NOT_SAME}") == result.stdout.count("calls of MPI_Bcast") == 2
    assert result.stdout.count("restore none") == 2


def test_a_symbolic_link_is_saved(client):
    assert client.collect_results("symlink@3 save=1 restore") == ["save 1 ok", "restore 1 intact"]


def test_a_missing_save_call_is_a_deadlock(client):
    result = replace(client, rank_count=2, node_count=2).run_script("save=1@0 receive=0@1")
    assert "deadlock: rank 0 -> rank 1 -> rank 0" in result.stdout + result.stderr


@pytest.mark.parametrize(
    ("changes", "script", "text"),
    [
        ({"rank_count": 4}, "restore", "has 5 ranks, but this job has 4"),
        ({"rank_count": 6}, "save=2", "has 5 ranks, but this job has 6"),
        ({"byte_count": 8}, "restore", "region 'state' has byte_count=8, but 600001 bytes"),
        ({}, "register@2 restore", "rank 2: region 'extra' is not in the checkpoint"),
    ],
)
def test_a_mismatch_is_an_error_and_keeps_the_checkpoint(client, changes, script, text):
    client.collect_results("save=1")
    (result,) = replace(client, **changes).collect_results(script, "--resume")
    assert f"error {ERR_ARG}" in result and text in result
    assert client.collect_results("restore", "--resume") == ["restore 1 intact"]


def test_an_unregistered_region_is_an_error(client):
    client.collect_results("register save=1")
    assert "region 'extra' of the checkpoint is not registered" in client.collect_results("restore", "--resume")[0]


def test_invalid_arguments_get_their_error_classes(client):
    results = replace(client, rank_count=1, node_count=1).collect_results("invalid save=1")
    error_classes = [int(result.split(" error ")[1].split(":")[0]) for result in results[:-1]]
    assert error_classes == [ERR_ARG, ERR_ARG, ERR_BUFFER, ERR_COUNT, ERR_NO_MEM, ERR_ARG]
    assert results[-1] == "save 1 ok"


def test_a_save_needs_a_directory(client, runner):
    restore, save = client.get_results(runner.run_mpiexec("-n", 5, *client.create_program_arguments("restore save=1")))
    assert restore == "restore none"
    assert f"error {ERR_OTHER}" in save and "--checkpoint-dir" in save


@pytest.mark.parametrize("node_count", [1, 2, 8])
def test_resumes_on_another_node_count_with_the_recorded_mapping(client, node_count):
    client = replace(client, rank_count=16, node_count=4, byte_count=1000)

    def list_grid_ranks(result):
        return sorted(line for line in result.stdout.splitlines() if "grid rank" in line)

    saved = client.run_script("grid save=1")
    client.node_count = node_count
    for step in (1, 2):
        resumed = client.run_script(f"grid restore save={step + 1}", "--resume")
        assert resumed.stdout.count(f"restore {step} intact") == 16, resumed
        assert list_grid_ranks(resumed) == list_grid_ranks(saved)
    assert list_grid_ranks(client.run_script("grid", "--discard-checkpoints")) != list_grid_ranks(saved)


def test_refuses_a_used_directory_and_an_empty_one(client):
    assert "does not exist" in client.get_refusal("--resume")
    assert not client.directory.exists()
    client.collect_results("restore")
    assert "holds no checkpoint" in client.get_refusal("--resume")
    client.collect_results("save=7")
    assert "already holds a checkpoint (step 7 in" in client.get_refusal()
    assert client.collect_results("restore", "--resume") == ["restore 7 intact"]


def test_resume_or_start_needs_no_checkpoint(client):
    assert client.collect_results("restore", "--resume-or-start") == ["restore none"]
    script = "restore save=7 barrier crash@0 barrier"
    first_run = client.run_script(script, "--resume-or-start", "--max-restarts", 0)
    assert first_run.stdout.count("restore none") == client.rank_count and "rank 0: save 7 ok" in first_run.stdout
    second_run = client.run_script(script, "--resume-or-start", "--max-restarts", 0)
    assert second_run.stdout.count("restore 7 intact") == client.rank_count


@pytest.mark.parametrize(
    ("pattern", "damage_file", "expected"),
    [
        ("commit", corrupt_file, "no node has an intact commit record"),
        ("commit", Path.unlink, "holds an incomplete checkpoint"),
        ("[rf]*-2*", corrupt_file, "missing rank 2"),
        ("[rf]*-2*", Path.unlink, "missing rank 2"),
    ],
)
def test_resume_or_start_refuses_a_damaged_checkpoint(client, pattern, damage_file, expected):
    script = "save=7 barrier crash@0 barrier"
    client.run_script(script, "--max-restarts", 0)
    for path in client.directory.glob(f"*/*/checkpoint-*/{pattern}"):
        damage_file(path)
    for _ in range(2):
        assert expected in client.get_refusal("--resume-or-start", script=script)
    assert client.collect_results("restore", "--discard-checkpoints") == ["restore none"]
    assert client.collect_results("restore", "--resume-or-start") == ["restore none"]


@pytest.mark.parametrize(
    ("first_script", "option", "expected"),
    [("restore", "--resume-or-start", "restore none"), ("save=7", "--resume", "restore 7 intact")],
)
def test_the_printed_resume_command_works(client, runner, tmp_path, first_script, option, expected):
    client = replace(client, rank_count=1, node_count=1)
    first_run, second_run = (
        shlex.join(map(str, client.create_program_arguments(s))) for s in (first_script, "restore")
    )
    script = f"test -e crashed && exec {second_run}; {first_run}; touch crashed; kill -KILL $$"
    options = ["--checkpoint-dir", client.directory, "--max-restarts", 0, "--rollback-exclude", "crashed"]
    result = runner.run_mpiexec(*options, "sh", "-c", script, cwd=tmp_path)
    command = shlex.split(result.stderr.partition(" run: ")[2])
    assert command[1:2] == [option], result
    assert client.get_results(runner.run_command(*command, cwd=tmp_path)) == [expected]


@requires_fortran
def test_fortran_registers_with_a_default_integer_count(client, runner, tmp_path):
    (tmp_path / "model.f90").write_text("""
use iso_fortran_env
use mpi_f08
use mpix
real(real64), asynchronous :: field(3, 2) = 0
integer(int64) :: step
logical :: found
call MPI_Init()
call MPIX_Checkpoint_register('field', field, 8 * size(field))
call MPIX_Checkpoint_restore(step, found)
field = field + 1
call MPIX_Checkpoint_save(step + 1)
print '(i0)', nint(sum(field))
call MPI_Finalize()
end
""")
    run_checked(runner, get_tool_path("mpifort"), "model.f90", "-o", "model", cwd=tmp_path)
    command = [get_tool_path("mpiexec"), "--checkpoint-dir", client.directory]
    outputs = [
        run_checked(runner, *command, option, tmp_path / "model") for option in ("--resume-or-start", "--resume")
    ]
    assert outputs == ["6\n", "12\n"]


@requires_fortran
def test_fortran_accepts_an_overflowed_count_of_the_whole_buffer(runner, tmp_path):
    (tmp_path / "model.f90").write_text("""
use mpi_f08
use mpix
real(8), allocatable :: field(:)
integer :: whole_error, partial_error
allocate(field(2**28 + 1))
call MPI_Init()
call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
call MPIX_Checkpoint_register('field', field, -huge(0) + 7, whole_error)
call MPIX_Checkpoint_register('field', field, -8, partial_error)
print '(2l1)', whole_error == MPI_SUCCESS, partial_error == MPI_SUCCESS
call MPI_Finalize()
end
""")
    run_checked(runner, get_tool_path("mpifort"), "model.f90", "-o", "model", cwd=tmp_path)
    assert run_checked(runner, tmp_path / "model") == "TF\n"


@requires_fortran
def test_fortran_refuses_a_count_that_may_have_overflowed(runner, tmp_path):
    (tmp_path / "model.f90").write_text("""
use mpi_f08
use mpix
real(8), allocatable :: field(:)
integer :: whole_error, partial_error, error_class
allocate(field(2**29 + 2))
call MPI_Init()
call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
call MPIX_Checkpoint_register('field', field, 8, partial_error)
call MPI_Error_class(partial_error, error_class)
call MPIX_Checkpoint_register('field', field, 16, whole_error)
print '(2l1)', error_class == MPI_ERR_COUNT, whole_error == MPI_SUCCESS
call MPI_Finalize()
end
""")
    run_checked(runner, get_tool_path("mpifort"), "model.f90", "-o", "model", cwd=tmp_path)
    assert run_checked(runner, tmp_path / "model") == "TT\n"


def test_discards_only_once_the_program_runs(client, runner):
    client.collect_results("save=7")
    options = ["-n", 5, "--virtual-nodes", 3, "--checkpoint-dir", client.directory, "--discard-checkpoints"]
    assert runner.run_mpiexec(*options, client.directory / "missing_program").exit_status != 0
    assert client.collect_results("restore", "--resume") == ["restore 7 intact"]
    assert replace(client, node_count=2).collect_results("restore", "--discard-checkpoints") == ["restore none"]
    assert not list(client.directory.glob("*/*/checkpoint-*"))
    assert client.list_checkpoints().stdout.startswith("no checkpoint in")


def test_refuses_conflicting_job_ids(client, tmp_path):
    other = replace(client, directory=tmp_path / "other")
    client.collect_results("save=1")
    other.collect_results("save=2")
    shutil.rmtree(client.directory / "node-1")
    shutil.move(other.directory / "node-1", client.directory)
    assert "conflicting job ids" in client.get_refusal("--resume")
    assert client.list_checkpoints().exit_status == 1


def test_refuses_the_directory_of_a_running_job(client):
    client.start_script("restore sleep").wait_for_output("restore none", client.rank_count)
    assert "another job is running there" in client.get_refusal("--discard-checkpoints")


def test_refuses_an_unusable_directory(client):
    client.directory.mkdir()
    (client.directory / "node-1").touch()
    assert str(client.directory / "node-1") in client.get_refusal()


@pytest.mark.parametrize("arguments", [[], ["unknown"], ["checkpoints"], ["checkpoints", "missing_directory"]])
def test_libra_reports_usage_errors_in_one_line(runner, arguments):
    result = runner.run_command(get_tool_path("libra"), *arguments)
    assert (result.exit_status, result.stderr.count("\n")) == (2, 1)


def test_libra_names_an_unknown_subcommand(runner):
    assert "unknown subcommand stat " in runner.run_command(get_tool_path("libra"), "stat").stderr


def test_libra_refuses_a_directory_inside_the_checkpoint_directory(client):
    client.collect_results("save=7")
    for directory in client.find_files(0, "checkpoint-*/commit")[0].parents[:3]:
        result = replace(client, directory=directory).list_checkpoints()
        assert (result.exit_status, result.stdout) == (1, "")
        assert "pass the job's --checkpoint-dir" in result.stderr
