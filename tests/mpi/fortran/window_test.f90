program window_test
  use checks
  implicit none

  call start_tests()
  call test_f08_sections()
  call test_f08_shared_memory()
  call test_module()
  call finish_tests()

contains

  subroutine test_f08_sections()
    use mpi_f08
    integer, target, asynchronous :: field(4), grid(2, 4), previous
    integer :: index, ierror
    integer(MPI_ADDRESS_KIND), parameter :: start = 0
    type(MPI_Win) :: window
    type(MPI_Request) :: request
    field = 0
    grid = 0
    grid(1, :) = [(10 * rank + index, index = 1, 4)]
    call MPI_Win_create(field, 16_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, MPI_COMM_WORLD, window)
    call MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN)
    call MPI_Win_fence(0, window)
    call MPI_Put(grid(1, :), 4, MPI_INTEGER, right, start, 4, MPI_INTEGER, window)
    call MPI_Win_fence(0, window)
    call check(all(field == [(10 * left + index, index = 1, 4)]), 'a strided section is put')
    call MPI_Get(grid(2, :), 4, MPI_INTEGER, right, start, 4, MPI_INTEGER, window)
    call MPI_Win_fence(0, window)
    call check(all(grid(2, :) == grid(1, :)), 'a strided section is filled')
    call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, right, 0, window)
    call MPI_Fetch_and_op(rank + 100, previous, MPI_INTEGER, right, start, MPI_SUM, window)
    call MPI_Win_flush(right, window)
    call check(previous == grid(1, 1), 'an expression is an operand')
    call MPI_Rget(grid(2, :), 4, MPI_INTEGER, right, start, 4, MPI_INTEGER, window, request)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    call check(grid(2, 1) == 11 * rank + 101, 'a request fills a strided section')
    call MPI_Get(grid, 4, MPI_INTEGER, right, start + 1, 4, MPI_INTEGER, window, ierror)
    call check_error_class(ierror, MPI_ERR_RMA_RANGE, 'target_disp = 1')
    call MPI_Win_unlock(right, window)
    call MPI_Win_free(window)
    call check(window == MPI_WIN_NULL, 'the handle is reset')
    call MPI_Win_create(grid(1, :), 16_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, MPI_COMM_WORLD, window, ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'base is a noncontiguous array section')
  end subroutine

  subroutine test_f08_shared_memory()
    use, intrinsic :: iso_c_binding, only: c_ptr, c_f_pointer
    use mpi_f08
    type(MPI_Comm) :: node
    type(MPI_Win) :: window
    type(c_ptr) :: base
    integer(MPI_ADDRESS_KIND) :: size
    integer :: node_rank, node_size, unit, index
    integer, pointer, volatile :: values(:)
    call MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, node)
    call MPI_Comm_rank(node, node_rank)
    call MPI_Comm_size(node, node_size)
    call MPI_Win_allocate_shared(4_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, node, base, window)
    call MPI_Win_shared_query(window, 0, size, unit, base)
    call c_f_pointer(base, values, [node_size])
    values(node_rank + 1) = node_rank + 1
    call MPI_Win_fence(0, window)
    call check(size == 4 .and. all(values == [(index, index = 1, node_size)]), 'the parts are contiguous')
    call MPI_Win_free(window)
    call MPI_Comm_free(node)
  end subroutine

  subroutine test_module()
    use, intrinsic :: iso_c_binding, only: c_ptr, c_f_pointer
    use mpi
    type(c_ptr) :: base
    integer, pointer, asynchronous :: counter
    integer, asynchronous :: previous
    integer :: window, key, ierror
    integer(MPI_ADDRESS_KIND) :: attribute
    logical :: is_set
    call MPI_Win_allocate(4_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, MPI_COMM_WORLD, base, window, ierror)
    call c_f_pointer(base, counter)
    counter = 5
    call MPI_Win_get_attr(window, MPI_WIN_BASE, attribute, is_set, ierror)
    call check(is_set .and. attribute == transfer(base, attribute), 'the base is an integer')
    call MPI_Win_get_attr(window, MPI_WIN_SIZE, attribute, is_set, ierror)
    call check(is_set .and. attribute == 4, 'the size is an integer')
    call MPI_Win_create_keyval(MPI_WIN_DUP_FN, MPI_WIN_NULL_DELETE_FN, key, attribute, ierror)
    call MPI_Win_set_attr(window, key, 77_MPI_ADDRESS_KIND, ierror)
    call MPI_Win_get_attr(window, key, attribute, is_set, ierror)
    call check(is_set .and. attribute == 77, 'an attribute keeps its value')
    call MPI_Win_free_keyval(key, ierror)
    call MPI_Win_fence(0, window, ierror)
    call MPI_Compare_and_swap(rank, 5, previous, MPI_INTEGER, right, 0_MPI_ADDRESS_KIND, window, ierror)
    call MPI_Win_fence(0, window, ierror)
    call check(previous == 5 .and. counter == left, 'the values are swapped')
    call MPI_Win_free(window, ierror)
  end subroutine

end program
