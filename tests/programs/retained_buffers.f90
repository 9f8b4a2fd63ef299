! Variables without ASYNCHRONOUS or TARGET, which calls access although they are not arguments of those calls.
program retained_buffers
  use, intrinsic :: iso_fortran_env, only: int64
  use mpi_f08
  use mpix
  implicit none
  integer :: program_values(4)

  call MPI_Init()
  call restore_and_save()
  call receive_values()
  call MPI_Finalize()

contains

  subroutine restore_and_save()
    integer :: scalar, local_values(4)
    integer, allocatable :: allocated_values(:)
    integer(int64) :: step
    logical :: found

    allocate(allocated_values(4))
    call MPIX_Checkpoint_register('scalar', scalar, 4)
    call MPIX_Checkpoint_register('local', local_values, 16)
    call MPIX_Checkpoint_register('allocated', allocated_values, 16_MPI_COUNT_KIND)
    call MPIX_Checkpoint_register('program', program_values, 16)
    scalar = 1; local_values = 1; allocated_values = 1; program_values = 1
    call MPIX_Checkpoint_restore(step, found)
    print '(l1, 4i2)', found, scalar, local_values(1), allocated_values(1), program_values(1)
    scalar = 5; local_values = 5; allocated_values = 5; program_values = 5
    call MPIX_Checkpoint_save(step + 1)
    scalar = 7; local_values = 7; allocated_values = 7; program_values = 7
  end subroutine

  subroutine receive_values()
    integer :: scalar, sent_value, values(2)
    type(MPI_Request) :: requests(3)

    call MPI_Recv_init(scalar, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1))
    call MPI_Recv_init(values, 2, MPI_INTEGER, 0, 1, MPI_COMM_SELF, requests(2))
    call MPI_Send_init(sent_value, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(3))
    scalar = 0; values = 0; sent_value = 3
    call MPI_Startall(3, requests)
    call MPI_Send([3, 3], 2, MPI_INTEGER, 0, 1, MPI_COMM_SELF)
    call MPI_Waitall(3, requests, MPI_STATUSES_IGNORE)
    print '(2i2)', scalar, values(1)
  end subroutine
end program
