"""Fortran buffers, requests and handles that end earlier than their source shows give the right result or an error."""

import pytest

from support.fortran_programs import FortranProject, build_with_minimal_options, create_source
from support.paths import get_tool_path
from support.toolchain import requires_fortran, run_checked

pytestmark = requires_fortran

ASSIGNMENT_SOURCE = """
use mpi_f08
use mpix
real(8), allocatable{attribute} :: field(:)
real(8) :: mixed(0:1000)
real(8), allocatable :: wide(:)
allocate(field(0:1000))
mixed = 1
call MPI_Init()
call MPIX_Checkpoint_register('field', field(600:), 8 * 401)
{statements}
call MPIX_Checkpoint_save(1_8)
call MPI_Finalize()
end
"""
ASSIGNMENT = "field = cshift(mixed, 1)"

PLAIN_SECTION_SOURCE = """
include 'mpif.h'
integer :: grid(2, 3), request, ierror
grid = 0
call MPI_Init(ierror)
call {name}({section}, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, ierror)
if ('{name}' == 'MPI_Recv_init') call MPI_Start(request, ierror)
call MPI_Send((/ 7, 8 /), 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
print '(6i2)', grid
call MPI_Finalize(ierror)
end
"""

COMPLETED_SECTION_SOURCE = """
use mpi
integer :: grid(2, 2) = 0
call MPI_Init(ierror)
call receive_values(grid(1, :))
print '(4i2)', grid
call MPI_Finalize(ierror)
end
subroutine receive_values(values)
use mpi
integer :: values(2), request
call MPI_Irecv(values, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, ierror)
call MPI_Send([7, 8], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
end
"""

# The receive covers a part of the section, so it works on a copy. The marker makes one poll deliver both messages.
STAGED_RECEIVE_SOURCE = """
use mpi_f08
use mpix
integer, asynchronous :: field(2, 4) = 0
type(MPI_Request) :: request
logical :: is_sent = .false.
call MPI_Init()
call MPI_Comm_rank(MPI_COMM_WORLD, irank)
call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
call MPIX_Checkpoint_register('field', field, 32)
if (irank == 0) then
  call MPI_Irecv(field(1, :), 2, MPI_INTEGER, 1, 0, MPI_COMM_WORLD, request)
  {after_start}
  call MPI_Send(irank, 1, MPI_INTEGER, 1, 2, MPI_COMM_WORLD)
  do while (.not. is_sent)
    inquire(file='sent', exist=is_sent)
  end do
  call MPI_Recv(number, 1, MPI_INTEGER, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
else
  call MPI_Recv(number, 1, MPI_INTEGER, 0, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  call MPI_Send([7, 8], 2, MPI_INTEGER, 0, 0, MPI_COMM_WORLD)
  call MPI_Send(number, 1, MPI_INTEGER, 0, 1, MPI_COMM_WORLD)
  open(10, file='sent')
end if
{at_end}
call MPI_Finalize()
end
"""


@pytest.fixture
def project(runner, tmp_path):
    return FortranProject(runner, tmp_path)


def save_after(project, statements, attribute=""):
    project.build_program(ASSIGNMENT_SOURCE.format(statements=statements, attribute=attribute), "-O2")
    return project.run_program("--checkpoint-dir", "checkpoints")


@pytest.mark.parametrize(
    "statements",
    [ASSIGNMENT, "allocate(wide(10**7), source=1d0)\nfield = wide", "field = mixed(:700)", "field = mixed(:9)"],
    ids=["intrinsic", "growth", "truncated_region", "dropped_region"],
)
def test_save_of_an_array_that_an_assignment_reallocated_is_an_error(project, statements):
    result = save_after(project, statements)
    assert result.exit_status == 1
    assert "has freed the memory of region 'field'" in result.stderr


@pytest.mark.parametrize(
    ("statements", "attribute"),
    [
        (ASSIGNMENT, ", target"),
        ("field(:) = cshift(mixed, 1)", ""),
        (f"{ASSIGNMENT}\ncall MPIX_Checkpoint_register('field', field, 8)", ""),
        ("field = mixed(:9)\ncall MPIX_Checkpoint_register('field', field, 80)", ""),
    ],
    ids=["target", "section", "registration", "registration_after_resize"],
)
def test_save_works_after_each_remedy(project, statements, attribute):
    result = save_after(project, statements, attribute)
    assert result.exit_status == 0, result.stderr


@pytest.mark.parametrize("options", ["-O0 -plain-mpif", "-O2 -std=f2008", "-O2 -std=f95 -static-libgfortran"])
@pytest.mark.parametrize("name", ["MPI_Irecv", "MPI_Recv_init"])
def test_section_in_a_nonblocking_call_of_the_plain_include_file_is_an_error(project, name, options):
    project.build_program(PLAIN_SECTION_SOURCE.format(name=name, section="grid(1, 2:)"), *options.split())
    result = project.run_program()
    assert (result.exit_status, result.stdout) == (1, "")
    prefix = "MPI_Irecv: MPI_ERR_BUFFER" if name == "MPI_Irecv" else "request of MPI_Recv_init"
    assert f"{prefix}: the buffer is a copy of a noncontiguous array section" in result.stderr


def test_contiguous_section_works_with_the_plain_include_file(project):
    source = PLAIN_SECTION_SOURCE.format(name="MPI_Irecv", section="grid(:, 2)")
    assert project.collect_output(source, "-O2", "-std=f2008") == " 0 0 7 8 0 0\n"


def test_request_that_completes_within_the_lifetime_of_a_copy_is_valid(project):
    assert project.collect_output(COMPLETED_SECTION_SOURCE, "-O0") == " 7 0 8 0\n"


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        (
            """call MPI_Recv_init(values, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, ierror)
call MPI_Start(request, ierror)
call MPI_Send([7, 8], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)""",
            " 7 0 8 0\n",
        ),
        ("call MPI_Irecv(values, 0, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, ierror)", " 0 0 0 0\n"),
    ],
    ids=["inactive_persistent", "zero_count"],
)
def test_request_that_does_not_access_a_copy_may_outlive_it(project, statements, expected):
    source = f"""
use mpi
integer :: grid(2, 2) = 0, request
call MPI_Init(ierror)
call receive_values(grid(1, :), request)
call MPI_Send(number, 0, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
print '(4i2)', grid
call MPI_Finalize(ierror)
end
subroutine receive_values(values, request)
use mpi
integer :: values(2), request
{statements}
end
"""
    assert project.collect_output(source, "-O0") == expected


def test_freed_staged_receive_has_its_data_after_a_later_message(project):
    at_end = "if (irank == 0) print '(4i2)', field(1, :)"
    source = STAGED_RECEIVE_SOURCE.format(after_start="call MPI_Request_free(request)", at_end=at_end)
    assert project.collect_output(source, rank_count=2) == " 7 8 0 0\n"


def test_save_fails_if_the_message_of_an_active_staged_receive_has_arrived(project):
    at_end = """
call MPIX_Checkpoint_save(1_8, icode)
call MPI_Error_class(icode, iclass)
print '(l1)', iclass == MPI_ERR_OTHER
if (irank == 0) call MPI_Wait(request, MPI_STATUS_IGNORE)
"""
    project.build_program(STAGED_RECEIVE_SOURCE.format(after_start="", at_end=at_end))
    result = project.run_program("--checkpoint-dir", "checkpoints", rank_count=2)
    assert (result.exit_status, result.stdout) == (0, "T\n" * 2), result.stderr


def test_cancel_accepts_a_request_with_intent_in(project):
    source = """
use mpi_f08
type(MPI_Request) :: request
type(MPI_Status) :: status
logical :: is_cancelled
call MPI_Init()
call MPI_Irecv(number, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
call cancel_request(request)
call MPI_Wait(request, status)
call MPI_Test_cancelled(status, is_cancelled)
print '(l1)', is_cancelled
call MPI_Finalize()
contains
subroutine cancel_request(handle)
  type(MPI_Request), intent(in) :: handle
  call MPI_Cancel(handle)
end subroutine
end
"""
    assert project.collect_output(source) == "T\n"


def test_freed_handle_names_none_of_the_next_objects(project):
    source = """
use mpi
call MPI_Init(ierror)
call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, ierror)
call MPI_Type_contiguous(2, MPI_INTEGER, itype, ierror)
ifreed = itype
do index = 1, 3000
  call MPI_Type_free(itype, ierror)
  call MPI_Type_contiguous(index, MPI_INTEGER, itype, ierror)
  call MPI_Type_size(ifreed, isize, ierror)
  if (index <= 1024 .and. ierror == MPI_SUCCESS) error stop 'the freed handle is valid'
  call MPI_Type_size(itype, isize, ierror)
  if (isize /= 4 * index) error stop 'wrong size'
end do
print '(a)', 'done'
call MPI_Finalize(ierror)
end
"""
    assert project.collect_output(source) == "done\n"


def test_freed_request_handle_does_not_name_the_next_request(project):
    statements = """
call MPI_Send_init(number, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, irequest, ierror)
ifreed = irequest
call MPI_Request_free(irequest, ierror)
call MPI_Send_init(number, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, irequest, ierror)
print '(l1)', irequest == ifreed
"""
    assert project.collect_output(create_source("use mpi", statements)) == "F\n"


@pytest.mark.parametrize("options", ["-O0 -Wl,-z,lazy", "-O2 -no-pie -Wl,-z,now,-z,relro"])
def test_save_of_a_moved_array_is_noticed_with_minimal_options(project, options):
    declarations = "use mpi\nuse mpix\ninteger, allocatable :: field(:)\ninteger :: mixed(100) = 1"
    statements = """
allocate(field(100))
call MPIX_Checkpoint_register('field', field, 400)
call MPIX_Checkpoint_save(0_8)
print '(a)', 'saved'
field = cshift(mixed, 1)
call MPIX_Checkpoint_save(1_8)
"""
    build_with_minimal_options(project, create_source(declarations, statements), *options.split())
    result = project.run_program("--checkpoint-dir", "checkpoints")
    assert result.stdout == "saved\n"
    assert "has freed the memory of region" in result.stderr


def test_deallocation_works_under_an_allocator_without_block_sizes(runner, project):
    if "-fsanitize" in run_checked(runner, get_tool_path("mpifort"), "-show"):
        pytest.skip("the sanitizer replaces malloc")
    (project.directory / "allocator.c").write_text("""
#include <string.h>
static _Alignas(16) char arena[1 << 28];
static size_t arena_offset;
void* malloc(size_t byte_count) {
  size_t* words = (size_t*)&arena[__atomic_fetch_add(&arena_offset, (byte_count / 16 + 2) * 16, __ATOMIC_RELAXED)];
  words[0] = byte_count;
  words[1] = (size_t)1 << 60; /* where glibc expects the size */
  return &words[2];
}
void free(void* block) {}
void* calloc(size_t count, size_t element_size) { return malloc(count * element_size); }
void* realloc(void* block, size_t byte_count) {
  const size_t old_count = block ? ((size_t*)block)[-2] : 0;
  return block && byte_count <= old_count ? block : memcpy(malloc(byte_count), block ? block : arena, old_count);
}
""")
    statements = "allocate(wide(9))\ndeallocate(wide)\ncall MPIX_Checkpoint_register('field', field, 8)\n" + ASSIGNMENT
    project.build_program(ASSIGNMENT_SOURCE.format(statements=statements, attribute=""), "allocator.c")
    result = project.run_program("--checkpoint-dir", "checkpoints", "--max-restarts", 0)
    assert "has freed the memory of region 'field'" in result.stderr
