! Checks the register state after calls through both Fortran modules. Usage: fortran_register_calls MODE, with a mode of
! register_state.h.
module register_state
  use, intrinsic :: iso_c_binding, only: c_char, c_null_char
  implicit none

  interface
    subroutine set_register_state(mode) bind(c)
      import :: c_char
      character(kind=c_char), intent(in) :: mode(*)
    end subroutine
    subroutine check_register_state(name) bind(c)
      import :: c_char
      character(kind=c_char), intent(in) :: name(*)
    end subroutine
  end interface

  integer, parameter :: row_count = 80, round_count = 30
  ! Their sum overflows.
  double precision :: input(row_count, row_count) = huge(0d0), output(row_count, row_count) = 0
end module

subroutine call_mpi_module(next, previous)
  use mpi
  use register_state
  implicit none
  integer, intent(in) :: next, previous
  integer :: request, error

  call MPI_Isend(input, size(input), MPI_DOUBLE_PRECISION, next, 0, MPI_COMM_WORLD, request, error)
  call check_register_state('MPI_Isend' // c_null_char)
  call MPI_Recv(output, size(output), MPI_DOUBLE_PRECISION, previous, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
  call check_register_state('MPI_Recv' // c_null_char)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  call check_register_state('MPI_Wait' // c_null_char)
  call MPI_Allreduce(input, output, size(input), MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
  call check_register_state('MPI_Allreduce' // c_null_char)
end subroutine

program fortran_register_calls
  use mpi_f08
  use register_state
  implicit none
  character(16) :: mode
  integer :: rank, rank_count, next, previous, round

  call get_command_argument(1, mode)
  call set_register_state(trim(mode) // c_null_char)
  call MPI_Init()
  call check_register_state('MPI_Init' // c_null_char)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
  next = modulo(rank + 1, rank_count)
  previous = modulo(rank - 1, rank_count)
  do round = 1, round_count
    call call_mpi_module(next, previous)
    call MPI_Sendrecv(input(1, :), row_count, MPI_DOUBLE_PRECISION, next, 1, output(1, :), row_count, &
                      MPI_DOUBLE_PRECISION, previous, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call check_register_state('MPI_Sendrecv of sections' // c_null_char)
    call MPI_Allreduce(input(::2, :), output(::2, :), size(input) / 2, MPI_DOUBLE_PRECISION, MPI_PROD, MPI_COMM_WORLD)
    call check_register_state('MPI_Allreduce of sections' // c_null_char)
  end do
  call MPI_Finalize()
  call check_register_state('MPI_Finalize' // c_null_char)
  print '(a)', 'done'
end program
