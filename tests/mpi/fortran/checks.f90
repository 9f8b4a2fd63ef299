! Assertions for the Fortran tests. Errors on MPI_COMM_WORLD and MPI_COMM_SELF are returned.
module checks
  use mpi_f08
  implicit none
  private
  public :: start_tests, finish_tests, check, check_error_class, get_error_text

  integer, public, protected :: rank, rank_count, left, right
  integer :: failure_count = 0

contains

  subroutine start_tests()
    call MPI_Init()
    call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
    call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN)
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
    left = modulo(rank - 1, rank_count)
    right = modulo(rank + 1, rank_count)
  end subroutine

  subroutine finish_tests()
    integer :: ierror
    call MPI_Finalize(ierror)
    if (failure_count > 0 .or. ierror /= MPI_SUCCESS) error stop 1
  end subroutine

  subroutine check(condition, description)
    logical, intent(in) :: condition
    character(len=*), intent(in) :: description
    if (condition) return
    failure_count = failure_count + 1
    print '(a, i0, 2a)', 'rank ', rank, ': failed check: ', description
  end subroutine

  subroutine check_error_class(code, expected_class, expected_text)
    integer, intent(in) :: code, expected_class
    character(len=*), intent(in) :: expected_text
    character(len=:), allocatable :: text
    integer :: error_class
    call MPI_Error_class(code, error_class)
    text = get_error_text(code)
    call check(error_class == expected_class .and. index(text, expected_text) > 0, expected_text // ' in: ' // text)
  end subroutine

  function get_error_text(code) result(text)
    integer, intent(in) :: code
    character(len=:), allocatable :: text
    character(len=MPI_MAX_ERROR_STRING) :: buffer
    integer :: length
    call MPI_Error_string(code, buffer, length)
    text = buffer(:length)
  end function

end module
