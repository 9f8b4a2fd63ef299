! Passes array sections and other kinds of buffer to nonblocking calls of mpif.h, or of the module mpi under USE_MODULE.
module profiler
  integer :: receive_count = 0
end module

subroutine MPI_Irecv(buffer, count, datatype, source, tag, comm, request, ierror)
  use profiler
  integer :: buffer(*), count, datatype, source, tag, comm, request, ierror
  receive_count = receive_count + 1
  call PMPI_Irecv(buffer, count, datatype, source, tag, comm, request, ierror)
end subroutine

program nonblocking_sections
  use profiler
#ifdef USE_MODULE
  use mpi
#endif
  implicit none
#ifndef USE_MODULE
  include 'mpif.h'
#endif
  type cell
    integer :: level
    real(8) :: depth
  end type
  type(cell) :: cells(50)
  integer :: field(3, 50), requests(2), counts(1), offsets(1), ierror, index
  integer(MPI_ADDRESS_KIND) :: addresses(2)
  character(len=5) :: text

  call MPI_Init(ierror)
  if (.not. MPI_SUBARRAYS_SUPPORTED) error stop 'MPI_SUBARRAYS_SUPPORTED'
  field = 0
  field(1, :) = [(index, index = 1, 50)]
  cells = [(cell(index, 1), index = 1, 50)]
  call MPI_Irecv(field(3, :), 50, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1), ierror)
  call MPI_Isend(cells%level, 50, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(2), ierror)
  call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, ierror)
  if (any(field(3, :) /= field(1, :)) .or. any(cells%depth /= 1)) error stop 'send and receive'

  ! The first element stands for an array, as old programs expect.
  counts = 50
  offsets = 0
  call MPI_Allgatherv_init(field(1, :), 50, MPI_INTEGER, field(3, :), counts(1), offsets(1), MPI_INTEGER, &
    MPI_COMM_SELF, MPI_INFO_NULL, requests(1), ierror)
  field(1, :) = 4
  call MPI_Start(requests(1), ierror)
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE, ierror)
  call MPI_Request_free(requests(1), ierror)
  if (any(field(3, :) /= 4) .or. any(field(2, :) /= 0)) error stop 'persistent collective'

  call MPI_Get_address(field(2, 1), addresses(1), ierror)
  call MPI_Get_address(field(2, :), addresses(2), ierror)
  if (addresses(1) /= addresses(2)) error stop 'MPI_Get_address'

  call MPI_Irecv(field(1, 2), 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1), ierror)
  call complete_receive([7, 8, 9], 3)
  if (any(field(:, 2) /= [7, 8, 9])) error stop 'element as the start of a buffer'
  call receive_assumed_size(field)
  if (any(field(:, 1) /= [1, 2, 3])) error stop 'assumed-size array'
  call MPI_Irecv(text, 5, MPI_CHARACTER, 0, 0, MPI_COMM_SELF, requests(1), ierror)
  call MPI_Send('depth', 5, MPI_CHARACTER, 0, 0, MPI_COMM_SELF, ierror)
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE, ierror)
  if (text /= 'depth') error stop 'string'
  call receive_polymorphic(field(:, 3), field(1, 4), field(2, :))
  if (any(field(:, 3) /= [4, 5, 6])) error stop 'polymorphic buffer'
  if (field(1, 4) /= 9) error stop 'polymorphic scalar'
  print '(a, i0)', 'receive_count=', receive_count
  call MPI_Finalize(ierror)

contains

  subroutine complete_receive(values, count)
    integer :: values(*), count
    call MPI_Send(values, count, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
    call MPI_Wait(requests(1), MPI_STATUS_IGNORE, ierror)
  end subroutine

  subroutine receive_assumed_size(values)
    integer :: values(3, *)
    call MPI_Irecv(values, 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1), ierror)
    call complete_receive([1, 2, 3], 3)
  end subroutine

  subroutine receive_polymorphic(values, value, section)
    class(*) :: values(:), value, section(:)
    call MPI_Irecv(values, 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1), ierror)
    call complete_receive([4, 5, 6], 3)
    call MPI_Irecv(value, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1), ierror)
    call complete_receive([9], 1)
    call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, ierror)
    call MPI_Irecv(section, 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1), ierror)
    if (ierror == MPI_SUCCESS) error stop 'polymorphic section'
  end subroutine

end program
