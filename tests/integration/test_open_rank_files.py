"""Saves and restores of rank files that are open or mapped."""

import pytest

from support.checkpoint_commands import CommandJob, list_results
from support.paths import get_tool_path
from support.toolchain import requires_fortran, run_checked

ERR_IO = 35


@pytest.fixture
def job(runner, tmp_path):
    return CommandJob(runner, tmp_path / "checkpoints")


def read_saved_file(job, path):
    return job.collect_output("directory", f"shell=cat {path}", resume=True)


def format_wait_command(condition):
    return f"shell=until {condition}; do sleep 0.01; done"


def test_a_mapped_file_is_restored_in_place(job):
    job.collect_output("directory", "map=state", "store=aaaaa", "save=1")
    job.collect_output("directory", "map=state", "store=bbbbb", "restore", "store=cc", "save=2", resume=True)
    assert read_saved_file(job, "state") == "ccaaa"


def test_a_mapped_file_that_the_checkpoint_lacks_is_zeroed(job):
    job.collect_output("directory", "save=1", "map=state", "store=bbbbb", "restore", "store=cc", "save=2")
    assert read_saved_file(job, "state") == "cc\0\0\0"


def test_a_private_mapping_keeps_its_stores(job):
    commands = ["shell=printf aaaaa > a", "map-private=a", "store=bb", "save=1", "shell=touch later", "restore", "load"]
    assert list_results(job.collect_output("directory", *commands))[-1] == "load bbaaa"


def test_an_open_file_gets_its_holes_back(job):
    commands = ["shell=truncate -s 1M a", "open=a", "save=1", "shell=yes | head -c 2M > a", "restore"]
    assert job.collect_output("directory", *commands, "shell=wc -c < a; tr -d '\\0' < a").endswith("\n1048576\n")


@pytest.mark.parametrize("link", ["a", "z"])
def test_an_open_file_with_a_hard_link_is_restored_in_place(job, link):
    commands = ["open=log", f"shell=ln log {link}", "print=1", "save=1", "print=undone", "restore", "print=2", "save=2"]
    job.collect_output("directory", *commands)
    assert read_saved_file(job, f"log {link}") == "1212"


@pytest.mark.parametrize(
    "commands",
    [["open=a", "shell=ln -f a b", "open=b"], ["open=new", "shell=ln -f new a; ln -f new b; rm new"]],
    ids=["two_descriptors", "deleted_name"],
)
def test_a_written_file_whose_hard_links_are_two_saved_files_is_an_error(job, commands):
    output = job.collect_output("directory", "shell=printf 1 > a; printf 2 > b", "save=1", *commands, "restore")
    assert "its hard links are not one file in the checkpoint" in output


def test_a_file_that_is_opened_before_the_first_restore_keeps_its_header(job):
    job.collect_output("directory", "shell=touch first", "save=1")
    commands = ["shell=mkdir d", "open=d/log", "print=header,", "restore", "print=step", "save=2"]
    job.collect_output("directory", *commands, resume=True)
    assert read_saved_file(job, "d/log") == "header,step"


def test_an_open_file_that_is_later_than_the_checkpoint_is_emptied(job):
    job.collect_output("directory", "save=1", "open-mode=w:log", "print=undone", "restore", "print=step", "save=2")
    assert read_saved_file(job, "log") == "step"


@pytest.mark.parametrize("mode", ["w", "w+"])
def test_a_stream_at_the_end_continues_at_the_restored_end(job, mode):
    commands = ["print=1", "save=1", "print=undone", "restore", "print=2", "save=2"]
    job.collect_output("directory", f"open-mode={mode}:log", *commands)
    assert read_saved_file(job, "log") == "12"


@pytest.mark.parametrize("mode", ["w", "w+"])
def test_a_stream_that_truncated_its_file_continues_at_the_restored_end(job, mode):
    job.collect_output("directory", "shell=printf saved, > log", "save=1")
    job.collect_output("directory", f"open-mode={mode}:log", "restore", "print=2", "save=2", resume=True)
    assert read_saved_file(job, "log") == "saved,2"


@pytest.mark.parametrize("mode", ["r", "r+"])
def test_a_stream_reads_the_restored_data(job, mode):
    commands = ["shell=echo 1 > a", "save=1", "shell=echo 2 > a", f"open-mode={mode}:a", "read", "restore", "read"]
    assert list_results(job.collect_output("directory", *commands)) == ["save ok", "read 2", "restore 1 ok", "read 1"]


def test_a_file_that_a_child_appends_to_is_restored_in_place(job):
    job.collect_output("directory", "shell=printf 1 > log", "save=1")
    start_child = ["pipe=exec >> log; printf undone; cat", format_wait_command("grep -q undone log")]
    job.collect_output("directory", *start_child, "restore", "print=2", "close-pipe", "save=2", resume=True)
    assert read_saved_file(job, "log") == "12"


def test_a_child_whose_offset_cannot_follow_fails_the_restore(job):
    start_child = ["pipe=exec > log; printf undone; cat", format_wait_command("grep -qs undone log")]
    result = list_results(job.collect_output("directory", "save=1", *start_child, "restore", "close-pipe"))[1]
    assert f"error {ERR_IO}" in result and "log at offset 6, but the restored file has 0 bytes" in result


def test_a_save_flushes_streams_after_the_main_thread_has_exited(job):
    job.collect_output("exit-main-thread", "directory", "open=log", "print=saved", "save=1")
    assert read_saved_file(job, "log") == "saved"


def test_a_write_in_progress_is_saved_whole(job):
    assert list_results(job.collect_output("directory", "overwrite=data", "save=1", "join")) == ["save ok"]
    assert job.collect_output("directory", "shell=tr -d B < data | wc -c", resume=True) == "0\n"


def test_a_file_without_a_buffer_gets_no_warning(job):
    job.rank_count = 2
    result = job.run_commands("directory", "open=flushed", "print=1", "1@open-descriptor=series", "save=1", "save=2")
    assert (result.exit_status, result.stderr) == (0, "")


def run_fortran_program(job, statements, *options):
    directory = job.directory.parent
    (directory / "model.f90").write_text(f"""
use mpi_f08
use mpix
character(len=4096) :: directory
character(len=5) :: text
integer :: writer, reader, index, saved_size, saved_position, file_size, position
integer(8) :: step
logical :: found
call MPI_Init()
call MPIX_Checkpoint_get_directory(directory, len(directory))
call chdir(directory)
{statements}
call MPI_Finalize()
end
""")
    run_checked(job.runner, get_tool_path("mpifort"), *options, "model.f90", "-o", "model", cwd=directory)
    result = job.runner.run_mpiexec("--checkpoint-dir", job.directory, directory / "model")
    assert result.exit_status == 0 and "warning" not in result.stderr, result
    return result.stdout


@requires_fortran
@pytest.mark.parametrize(
    "connection", ["newunit=writer", "unit=20", "unit=22"], ids=["new_unit", "lower_unit", "higher_unit"]
)
def test_a_save_flushes_a_unit_whose_file_another_unit_reads(job, connection):
    statements = f"""
open({connection}, file='series', action='write')
inquire(file='series', number=writer)
open(21, file='series', action='read')
open(newunit=reader, file='series', action='read')
write(writer, '(a)') 'saved'
call MPIX_Checkpoint_save(1_8)"""
    run_fortran_program(job, statements)
    assert read_saved_file(job, "series") == "saved\n"


@requires_fortran
def test_a_save_waits_for_asynchronous_transfers(job, monkeypatch):
    monkeypatch.setenv("LSAN_OPTIONS", "detect_leaks=0")  # libgfortran leaks some of its queued transfers
    statements = """
open(newunit=writer, file='series', access='stream', asynchronous='yes')
text = 'saved'
do index = 1, 20000
  write(writer, asynchronous='yes') text
end do
call MPIX_Checkpoint_save(1_8)"""
    run_fortran_program(job, statements, "-fopenmp")
    assert read_saved_file(job, "series") == "saved" * 20000


@requires_fortran
@pytest.mark.parametrize(
    ("access", "format_specifier"),
    [
        ("position='append'", ", '(a)'"),
        ("form='unformatted'", ""),
        ("access='stream'", ""),
        ("access='stream', form='formatted'", ", '(a)'"),
        ("access='stream', form='formatted', action='write'", ", '(a)'"),
    ],
    ids=["formatted", "unformatted", "stream", "formatted_stream", "write_only_stream"],
)
def test_a_unit_at_the_end_continues_at_the_restored_end(job, access, format_specifier):
    statements = f"""
open(newunit=writer, file='series', {access})
write(writer{format_specifier}) 'first'
call MPIX_Checkpoint_save(1_8)
inquire(writer, size=saved_size, pos=saved_position)
write(writer{format_specifier}) 'wrong', 'wrong'
call MPIX_Checkpoint_restore(step, found)
inquire(writer, size=file_size, pos=position)
if (file_size /= saved_size .or. ({"stream" in access:d} == 1 .and. position /= saved_position)) error stop
write(writer{format_specifier}) 'later'
close(writer)
open(newunit=reader, file='series', {access.replace("append", "rewind").replace("write", "read")})
do
  read(reader{format_specifier}, iostat=index) text
  if (index /= 0) exit
  print '(a)', text
end do"""
    assert run_fortran_program(job, statements) == "first\nlater\n"


@requires_fortran
@pytest.mark.parametrize("access", ["sequential", "stream"])
def test_a_unit_that_replaced_its_file_continues_at_the_restored_end(job, access):
    statements = f"""
open(newunit=writer, file='series')
write(writer, '(a)') 'first'
call MPIX_Checkpoint_save(1_8)
close(writer)
open(newunit=writer, file='series', status='replace', access='{access}', form='formatted')
call MPIX_Checkpoint_restore(step, found)
write(writer, '(a)') 'later'
call MPIX_Checkpoint_save(2_8)"""
    run_fortran_program(job, statements)
    assert read_saved_file(job, "series") == "first\nlater\n"


@requires_fortran
@pytest.mark.parametrize("access", ["sequential", "stream"])
@pytest.mark.parametrize("advance", ["yes", "no"])
def test_a_unit_that_is_closed_after_a_restore_adds_nothing(job, access, advance):
    statements = f"""
open(newunit=writer, file='series', access='{access}', form='formatted')
write(writer, '(a)') 'first'
call MPIX_Checkpoint_save(1_8)
write(writer, '(a)', advance='{advance}') 'undone'
call MPIX_Checkpoint_restore(step, found)
close(writer)
call MPIX_Checkpoint_save(2_8)"""
    run_fortran_program(job, statements)
    assert read_saved_file(job, "series") == "first\n"


@requires_fortran
@pytest.mark.parametrize("access", ["sequential", "stream"])
def test_a_record_that_was_open_at_the_save_continues(job, access):
    statements = f"""
open(newunit=writer, file='series', access='{access}', form='formatted')
write(writer, '(a)', advance='no') 'first,'
call MPIX_Checkpoint_save(1_8)
write(writer, '(a)', advance='no') 'undone'
call MPIX_Checkpoint_restore(step, found)
write(writer, '(a)') 'later'
call MPIX_Checkpoint_save(2_8)"""
    run_fortran_program(job, statements)
    assert read_saved_file(job, "series") == "first,later\n"


@requires_fortran
@pytest.mark.parametrize(
    ("access", "specifiers"),
    [
        ("access='direct', recl=5", "rec=index"),
        ("access='direct', recl=5, form='formatted'", "'(a)', rec=index"),
        ("access='stream'", "pos=5 * index - 4"),
    ],
    ids=["direct", "formatted_direct", "stream"],
)
def test_a_unit_before_the_end_gets_the_restored_size(job, access, specifiers):
    statements = f"""
open(newunit=writer, file='series', {access})
do index = 1, 3
  write(writer, {specifiers}) 'saved'
  if (index == 2) call MPIX_Checkpoint_save(1_8)
end do
index = 1
write(writer, {specifiers}) 'wrong'
call MPIX_Checkpoint_restore(step, found)
inquire(writer, size=saved_size)
close(writer)
open(newunit=writer, file='series', status='replace')
close(writer)
open(newunit=reader, file='series', action='read', {access})
call MPIX_Checkpoint_restore(step, found)
inquire(reader, size=file_size)
index = 2
read(reader, {specifiers}) text
print '(2i3, 1x, a)', saved_size, file_size, text"""
    assert run_fortran_program(job, statements) == " 10 10 saved\n"


@requires_fortran
def test_a_restore_moves_a_stream_unit_of_a_program_that_forbids_extensions(job):
    statements = """
open(newunit=writer, file='series', access='stream', form='formatted')
call MPIX_Checkpoint_save(1_8)
write(writer, '(a)') 'undone'
call MPIX_Checkpoint_restore(step, found)
write(writer, '(a)') 'later'
call MPIX_Checkpoint_save(2_8)"""
    run_fortran_program(job, statements, "-std=f2018", "-pedantic", "-fall-intrinsics")
    assert read_saved_file(job, "series") == "later\n"


@requires_fortran
def test_the_file_of_a_moved_unit_keeps_its_restored_modification_time(job):
    statements = """
open(newunit=writer, file='series')
call execute_command_line('touch -d @1000000 series')
call MPIX_Checkpoint_save(1_8)
write(writer, '(a)') 'undone'
call MPIX_Checkpoint_restore(step, found)
call execute_command_line('stat -c %Y series')"""
    assert run_fortran_program(job, statements) == "1000000\n"
