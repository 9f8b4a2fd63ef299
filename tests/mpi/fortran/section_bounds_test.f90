! A call that would reach outside a noncontiguous section is refused, and one that ends at its last element is not.
program section_bounds_test
  use, intrinsic :: iso_fortran_env, only: real64
  use checks
  use mpi_f08
  use mpix
  implicit none
  real(real64) :: field(2, 32), values(32), total
  integer :: ierror, omitted_count, index

  call start_tests()
  field = 1
  values = 2
  do omitted_count = 0, 1
    call test_collectives(field(1, :3 * rank_count - omitted_count))
    call test_local_calls(field(1, :3 - omitted_count))
  end do
  call finish_tests()

contains

  subroutine check_outcome(name)
    character(len=*), intent(in) :: name
    if (omitted_count == 0) then
      call check(ierror == MPI_SUCCESS, name)
    else
      call check_error_class(ierror, MPI_ERR_BUFFER, 'reaches outside')
    end if
  end subroutine

  subroutine test_collectives(section)
    real(real64) :: section(:)
    integer :: counts(rank_count), offsets(rank_count)
    type(MPI_Datatype) :: types(rank_count)
    counts = 3
    offsets = [(3 * index, index = 0, rank_count - 1)]
    types = MPI_REAL8
    call MPI_Allgather(values, 3, MPI_REAL8, section, 3, MPI_REAL8, MPI_COMM_WORLD, ierror)
    call check_outcome('MPI_Allgather')
    call MPI_Allgatherv(values, 3, MPI_REAL8, section, counts, offsets, MPI_REAL8, MPI_COMM_WORLD, ierror)
    call check_outcome('MPI_Allgatherv')
    call MPI_Alltoall(section, 3, MPI_REAL8, values, 3, MPI_REAL8, MPI_COMM_WORLD, ierror)
    call check_outcome('MPI_Alltoall')
    call MPI_Alltoallw(values, counts, 8 * offsets, types, section, counts, 8 * offsets, types, MPI_COMM_WORLD, ierror)
    call check_outcome('MPI_Alltoallw')
    call MPI_Reduce_scatter(section, values, counts, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, ierror)
    call check_outcome('MPI_Reduce_scatter')
    call MPI_Reduce_scatter_block(MPI_IN_PLACE, section, 3, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, ierror)
    call check_outcome('MPI_Reduce_scatter_block')
  end subroutine

  subroutine test_local_calls(section)
    real(real64) :: section(:)
    integer :: position
    call MPIX_Allreduce_exact_sum(section, 3_MPI_COUNT_KIND, total, MPI_COMM_SELF, ierror)
    call check_outcome('MPIX_Allreduce_exact_sum')
    position = 0
    call MPI_Pack(values, 3, MPI_REAL8, section, 24, position, MPI_COMM_SELF, ierror)
    call check_outcome('MPI_Pack')
  end subroutine

end program
