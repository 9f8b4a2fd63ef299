! Usage: fortran_failures deadlock|crash|abort FILE|abort_in_print FILE. Runs on two ranks.
program fortran_failures
  use mpi_f08
  use mpix
  implicit none
  character(len=4096) :: scenario, path
  integer :: rank, unit

  call get_command_argument(1, scenario)
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
  if (rank == 1 .and. scenario == 'crash') call kill(getpid(), 9)
  if (rank == 1 .and. scenario(:5) == 'abort') then
    call get_command_argument(2, path)
    open(newunit=unit, file=path)
    write(unit, '(a)') 'the reason for the abort'
    if (scenario == 'abort_in_print') print *, abort_job()
    call MPI_Abort(MPI_COMM_WORLD, 3)
  end if
  call receive_section()
  call MPI_Finalize()

contains

  integer function abort_job()
    call MPI_Abort(MPI_COMM_WORLD, 3, abort_job)
  end function

  subroutine receive_section()
    integer, asynchronous :: values(2, 3)
    type(MPI_Request) :: request
    character(len=MPI_MAX_ERROR_STRING) :: text
    integer :: ierror, error_class, length, failed_ranks(2), failed_count
    values = 0
    if (rank == 0) then
      call MPI_Irecv(values(1, :), 3, MPI_INTEGER, 1, 7, MPI_COMM_WORLD, request, ierror)
      if (ierror == MPI_SUCCESS) call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
    else
      call MPI_Recv(values(1, :), 3, MPI_INTEGER, 0, 8, MPI_COMM_WORLD, MPI_STATUS_IGNORE, ierror)
    end if
    call MPI_Error_class(ierror, error_class)
    call MPI_Error_string(ierror, text, length)
    call MPIX_Get_failed_ranks(2, failed_ranks, failed_count)
    print '(a, i0, a, l1, 3a, *(i0))', 'rank=', rank, ' is_deadlock=', error_class == MPIX_ERR_DEADLOCK, &
      ' text=', text(:length), ' failed_ranks=', failed_ranks(:failed_count)
  end subroutine

end program
