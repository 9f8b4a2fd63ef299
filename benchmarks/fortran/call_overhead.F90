! Prints the time of one MPI_Irecv, one MPI_Isend of 8 bytes and one MPI_Waitall on a duplicate of MPI_COMM_SELF.
! Compiled once for each module; call_overhead.c is the same loop in C.
program call_overhead
#ifdef USE_F08
  use mpi_f08
  implicit none
  type(MPI_Comm) :: comm
  type(MPI_Request) :: requests(2)
#else
  use mpi
  implicit none
  integer :: comm, requests(2)
#endif
  integer, parameter :: iteration_count = 100000, repeat_count = 50
  double precision, asynchronous :: input(1) = 0, output(1)
  double precision :: start, best_time = huge(start)
  integer :: repeat_index, iteration, ierror

  call MPI_Init(ierror)
  call MPI_Comm_dup(MPI_COMM_SELF, comm, ierror)
  do repeat_index = 1, repeat_count
    start = MPI_Wtime()
    do iteration = 1, iteration_count
      call MPI_Irecv(output, 1, MPI_REAL8, 0, 0, comm, requests(1), ierror)
      call MPI_Isend(input, 1, MPI_REAL8, 0, 0, comm, requests(2), ierror)
      call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, ierror)
    end do
    best_time = min(best_time, MPI_Wtime() - start)
  end do
  print '(f0.1, a)', best_time / iteration_count * 1e9, ' ns'
  call MPI_Finalize(ierror)
end program
