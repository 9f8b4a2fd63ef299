! Noncontiguous array sections in mpi_f08. Each result is compared with the same assignment in Fortran.
program section_test
  use, intrinsic :: iso_fortran_env, only: real64
  use checks
  use mpi_f08
  use mpix
  implicit none
  type(MPI_Request) :: requests(3)
  integer :: scratch(12), ierror, i

  call start_tests()
  call test_faces(4)
  call test_faces(200)
  call test_components()
  call test_pointers_to_components()
  call test_assumed_size(scratch)
  call test_receives_into_one_section()
  call test_short_and_truncated_messages()
  call test_persistent_requests()
  call test_freed_and_cancelled_requests()
  call test_collectives()
  call test_rejected_sections()
  call finish_tests()

contains

  function create_field(owner, extent) result(field)
    integer, intent(in) :: owner, extent
    real(real64) :: field(3, extent, extent)
    field = reshape([(owner + 10 * i, i = 1, size(field))], shape(field))
  end function

  subroutine test_faces(extent)
    integer, intent(in) :: extent
    real(real64), allocatable, asynchronous :: field(:, :, :)
    real(real64), allocatable :: expected(:, :, :), neighbour(:, :, :)
    type(MPI_Status) :: statuses(2)
    integer :: received_count
    allocate(field, expected, source=create_field(rank, extent))
    allocate(neighbour, source=create_field(left, extent))
    expected(1, :, extent:1:-1) = neighbour(2, :, :)
    call MPI_Irecv(field(1, :, extent:1:-1), extent**2, MPI_REAL8, left, 1, MPI_COMM_WORLD, requests(1))
    call MPI_Isend(field(2, :, :), extent**2, MPI_REAL8, right, 1, MPI_COMM_WORLD, requests(2))
    call MPI_Waitall(2, requests, statuses)
    call MPI_Get_count(statuses(1), MPI_REAL8, received_count)
    call check(all(nint(field) == nint(expected)), 'nonblocking exchange of a face')
    call check(statuses(1)%MPI_SOURCE == left .and. received_count == extent**2, 'status of a staged receive')
    expected(3, ::2, :) = neighbour(3, ::2, :)
    call MPI_Sendrecv_replace(field(3, ::2, :), extent**2 / 2, MPI_REAL8, right, 2, left, 2, MPI_COMM_WORLD, &
                              MPI_STATUS_IGNORE)
    call check(all(nint(field) == nint(expected)), 'blocking exchange of a section')
  end subroutine

  subroutine test_components()
    type :: cell
      integer :: level
      character(len=3) :: label
      integer :: copy
    end type
    type(cell), asynchronous :: cells(4)
    character(len=3) :: labels(4)
    cells = [(cell(rank + i, 'abc', 0), i = 1, 4)]
    call MPI_Irecv(cells%copy, 4, MPI_INTEGER, left, 0, MPI_COMM_WORLD, requests(1), ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'MPI_Irecv: buf is a temporary copy')
    call MPI_Send_init(cells%level, 4, MPI_INTEGER, right, 0, MPI_COMM_WORLD, requests(1), ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'MPI_Send_init: buf is a temporary copy')
    call MPI_Issend(cells%level, 4, MPI_INTEGER, right, 0, MPI_COMM_WORLD, requests(1))
    call MPI_Barrier(MPI_COMM_WORLD)
    call MPI_Recv(cells%copy, 4, MPI_INTEGER, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call MPI_Wait(requests(1), MPI_STATUS_IGNORE)
    call check(all(cells%copy == [(left + i, i = 1, 4)]) .and. all(cells%label == 'abc'), 'arrays of components')
    labels = merge('sea', 'air', rank == 0)
    call MPI_Bcast(labels(::2), 6, MPI_CHARACTER, 0, MPI_COMM_WORLD)
    call check(labels(3) == 'sea' .and. labels(2) == labels(4) .and. (labels(2) == 'sea' .eqv. rank == 0), 'strings')
  end subroutine

  subroutine test_pointers_to_components()
    type :: cell
      integer :: level, copy, maximum
    end type
    type :: view
      integer, pointer :: values(:)
    end type
    type(cell), target, asynchronous :: cells(4)
    type(view), asynchronous :: levels, copies, maxima
    cells = [(cell(rank + i, 0, 0), i = 1, 4)]
    levels%values => cells%level
    copies%values => cells%copy
    maxima%values => cells%maximum
    call MPI_Irecv(copies%values, 4, MPI_INTEGER, left, 0, MPI_COMM_WORLD, requests(1), ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'MPI_Irecv: buf is a temporary copy')
    call MPI_Sendrecv(levels%values, 4, MPI_INTEGER, right, 0, copies%values, 4, MPI_INTEGER, left, 0, MPI_COMM_WORLD, &
                      MPI_STATUS_IGNORE)
    call check(all(cells%copy == [(left + i, i = 1, 4)]), 'pointer components')
    call reduce_pointers(levels%values, maxima%values)
    call check(all(cells%maximum == 0), 'a refused call writes nothing')
  end subroutine

  subroutine reduce_pointers(input, output)
    integer, pointer :: input(:), output(:)
    call MPI_Allreduce(input, output, 4, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD, ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'sendbuf has elements of 4 bytes at a distance of 12')
  end subroutine

  subroutine test_assumed_size(values)
    integer, asynchronous :: values(3, *)
    values(:, :4) = rank
    call MPI_Isendrecv_replace(values, 12, MPI_INTEGER, right, 0, left, 0, MPI_COMM_WORLD, requests(1))
    call MPI_Wait(requests(1), MPI_STATUS_IGNORE)
    call check(all(values(:, :4) == left), 'an assumed-size array')
  end subroutine

  ! Two receives fill the two halves of one element, while the program writes another element.
  subroutine test_receives_into_one_section()
    complex, asynchronous :: values(5)
    type(MPI_Datatype) :: imaginary_part
    values = 0
    call MPI_Type_create_indexed_block(1, 1, [1], MPI_REAL, imaginary_part)
    call MPI_Type_commit(imaginary_part)
    call MPI_Irecv(values(::2), 1, MPI_REAL, left, 1, MPI_COMM_WORLD, requests(1))
    call MPI_Irecv(values(::2), 1, imaginary_part, left, 2, MPI_COMM_WORLD, requests(2))
    values(3) = (7, 8)
    call MPI_Send(1.0, 1, MPI_REAL, right, 1, MPI_COMM_WORLD)
    call MPI_Send(2.0, 1, MPI_REAL, right, 2, MPI_COMM_WORLD)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE)
    call check(all(abs(values - [(1, 2), (0, 0), (7, 8), (0, 0), (0, 0)]) < 0.1), 'only received bytes change')
    call MPI_Type_free(imaginary_part)
  end subroutine

  ! The receives cover their sections exactly, with two reals per element.
  subroutine test_short_and_truncated_messages()
    complex, asynchronous :: values(5)
    real :: message(7) = [1, 2, 3, 4, 5, 6, 7]
    type(MPI_Status) :: status
    integer :: received_count
    values = (9, 9)
    call MPI_Irecv(values(5:1:-2), 6, MPI_REAL, left, 0, MPI_COMM_WORLD, requests(1))
    call MPI_Send(message, 3, MPI_REAL, right, 0, MPI_COMM_WORLD)
    call MPI_Wait(requests(1), status)
    call MPI_Get_count(status, MPI_REAL, received_count)
    call check(all(abs(values - [(9, 9), (9, 9), (3, 9), (9, 9), (1, 2)]) < 0.1), 'a short message fills a prefix')
    call check(received_count == 3, 'count of a short message')
    call MPI_Sendrecv(message, 7, MPI_REAL, right, 0, values(::2), 6, MPI_REAL, left, 0, MPI_COMM_WORLD, status, ierror)
    call check_error_class(ierror, MPI_ERR_TRUNCATE, 'MPI_Sendrecv')
    call check(all(abs(values(2::2) - (9, 9)) < 0.1), 'a truncated message stays in the section')
  end subroutine

  subroutine test_persistent_requests()
    integer, asynchronous :: values(3, 4)
    integer :: step
    call MPI_Recv_init(values(1, :), 4, MPI_INTEGER, left, 0, MPI_COMM_WORLD, requests(1))
    call MPI_Send_init(values(2, :), 4, MPI_INTEGER, right, 0, MPI_COMM_WORLD, requests(2))
    call MPI_Allreduce_init(MPI_IN_PLACE, values(3, :), 4, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD, MPI_INFO_NULL, &
                            requests(3))
    do step = 1, 3
      values = 100 * step + rank
      call MPI_Startall(3, requests)
      call MPI_Waitall(3, requests, MPI_STATUSES_IGNORE)
      call check(all(values == 100 * step + spread([left, rank, rank_count - 1], 2, 4)), 'each start reads again')
    end do
    do i = 1, 3
      call MPI_Request_free(requests(i))
    end do
  end subroutine

  subroutine test_freed_and_cancelled_requests()
    integer, allocatable, asynchronous :: values(:, :)
    type(MPI_Status) :: status
    logical :: is_cancelled
    allocate(values(2, 100000), source=rank)
    call MPI_Issend(values(1, :), size(values, 2), MPI_INTEGER, right, 0, MPI_COMM_WORLD, requests(1))
    call MPI_Request_free(requests(1))
    call MPI_Barrier(MPI_COMM_WORLD)
    call MPI_Recv(values(2, :), size(values, 2), MPI_INTEGER, left, 0, MPI_COMM_WORLD, status)
    call check(all(values(2, :) == left), 'the copy outlives a freed request')
    call MPI_Irecv(values(2, :), 2, MPI_INTEGER, left, 9, MPI_COMM_WORLD, requests(1))
    call MPI_Cancel(requests(1))
    call MPI_Wait(requests(1), status)
    call MPI_Test_cancelled(status, is_cancelled)
    call check(is_cancelled, 'cancellation of a staged receive')
    call MPI_Barrier(MPI_COMM_WORLD)
  end subroutine

  subroutine test_collectives()
    integer, asynchronous :: ranks(2, rank_count)
    real(real64) :: field(3, 4, 4), total
    ranks = -1
    call MPI_Iallgather(rank, 1, MPI_INTEGER, ranks(2, :), 1, MPI_INTEGER, MPI_COMM_WORLD, requests(1))
    call MPI_Wait(requests(1), MPI_STATUS_IGNORE)
    call check(all(ranks(1, :) == -1) .and. all(ranks(2, :) == [(i, i = 0, rank_count - 1)]), 'MPI_Iallgather')
    call MPI_Allreduce(ranks(2, 1:0), ranks(1, 1:0), 0, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
    call check(ierror == MPI_SUCCESS, 'empty sections')
    field = create_field(0, 4)
    call MPIX_Allreduce_exact_sum(field(2, 2:3, :), 8_MPI_COUNT_KIND, total, MPI_COMM_WORLD)
    call check(nint(total) == rank_count * nint(sum(field(2, 2:3, :))), 'exact sum of a section')
  end subroutine

  subroutine test_rejected_sections()
    type :: cell
      integer :: depth, height
    end type
    integer, asynchronous :: values(6)
    type(cell), target, asynchronous :: cells(3)
    integer, pointer, asynchronous :: heights(:)
    values = 0
    cells = cell(0, 0)
    heights => cells%height
    call MPI_Recv(values(::2), 4, MPI_INTEGER, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'MPI_Recv: count = 4 reaches outside buf, an array section of 12')
    call MPIX_Checkpoint_register('values', values(::2), 12_MPI_COUNT_KIND, ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'MPIX_Checkpoint_register: buffer is a noncontiguous')
    call MPIX_Checkpoint_register('values', values(::2), 12, ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'MPIX_Checkpoint_register: buffer is a noncontiguous')
    call MPIX_Checkpoint_register('depths', cells%depth, 12, ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'MPIX_Checkpoint_register: buffer is a temporary copy')
    call MPIX_Checkpoint_register('heights', heights, 12, ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'MPIX_Checkpoint_register: buffer is a temporary copy')
    call MPI_Psend_init(values(::2), 1, 3_MPI_COUNT_KIND, MPI_INTEGER, right, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &
                        requests(1), ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'MPI_Psend_init: buf is a noncontiguous')
  end subroutine

end program
