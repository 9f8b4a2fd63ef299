! The conversions of the module mpi: indices, handle arrays, special arguments, logicals and strings.
program module_test
  use, intrinsic :: iso_c_binding
  use checks
  use mpi
  implicit none
  integer :: ierror

  call start_tests()
  call test_indices()
  call test_long_request_array()
  call test_error_in_status()
  call test_datatype_arrays()
  call test_bottom()
  call test_topologies()
  call test_names()
  call test_info()
  call test_sizes_and_memory()
  call test_invalid_arguments()
  call finish_tests()

contains

  subroutine test_indices()
    integer :: requests(3), indices(3), position, ready_count
    logical :: is_complete
    requests = MPI_REQUEST_NULL
    call MPI_Ibarrier(MPI_COMM_WORLD, requests(3), ierror)
    call MPI_Waitany(3, requests, position, MPI_STATUS_IGNORE, ierror)
    call check(position == 3 .and. requests(3) == MPI_REQUEST_NULL, 'index of MPI_Waitany')
    call MPI_Testany(3, requests, position, is_complete, MPI_STATUS_IGNORE, ierror)
    call check(position == MPI_UNDEFINED .and. is_complete, 'MPI_Testany without active requests')
    indices = 0
    call MPI_Ibarrier(MPI_COMM_WORLD, requests(1), ierror)
    call MPI_Waitsome(3, requests, ready_count, indices, MPI_STATUSES_IGNORE, ierror)
    call check(ready_count == 1 .and. all(indices == [1, 0, 0]), 'indices of MPI_Waitsome')
    call MPI_Waitsome(3, requests, ready_count, indices, MPI_STATUSES_IGNORE, ierror)
    call check(ready_count == MPI_UNDEFINED .and. all(indices == [1, 0, 0]), 'MPI_Waitsome without active requests')
    call check(all(MPI_STATUSES_IGNORE == 0) .and. all(MPI_STATUS_IGNORE == 0), 'ignored statuses are not written')
  end subroutine

  subroutine test_long_request_array()
    integer, parameter :: message_count = 300
    integer :: requests(message_count), statuses(MPI_STATUS_SIZE, message_count), values(message_count), tag
    do tag = 1, message_count
      call MPI_Irecv(values(tag), 1, MPI_INTEGER, left, tag, MPI_COMM_WORLD, requests(tag), ierror)
    end do
    do tag = message_count, 1, -1
      call MPI_Send(-tag, 1, MPI_INTEGER, right, tag, MPI_COMM_WORLD, ierror)
    end do
    call MPI_Waitall(message_count, requests, statuses, ierror)
    call MPI_F_sync_reg(values)
    call check(all(requests == MPI_REQUEST_NULL) .and. all(values == -statuses(MPI_TAG, :)), 'MPI_Waitall')
  end subroutine

  subroutine test_error_in_status()
    integer :: requests(2), indices(2), statuses(MPI_STATUS_SIZE, 2), ready_count, value
    requests(1) = MPI_REQUEST_NULL
    call MPI_Irecv(value, 1, MPI_INTEGER, left, 0, MPI_COMM_WORLD, requests(2), ierror)
    call MPI_Send([1, 2], 2, MPI_INTEGER, right, 0, MPI_COMM_WORLD, ierror)
    call MPI_Waitsome(2, requests, ready_count, indices, statuses, ierror)
    call check(ierror == MPI_ERR_IN_STATUS .and. indices(1) == 2, 'index of a failed request')
    call check_error_class(statuses(MPI_ERROR, 1), MPI_ERR_TRUNCATE, '')
  end subroutine

  subroutine test_datatype_arrays()
    integer :: copy, types(rank_count), ones(rank_count), offsets(rank_count), values(rank_count), unused(1), peer
    integer :: integers(1), contained_types(2)
    integer(MPI_ADDRESS_KIND) :: addresses(1)
    call MPI_Type_contiguous(1, MPI_INTEGER, copy, ierror)
    call MPI_Type_commit(copy, ierror)
    types = copy
    ones = 1
    offsets = [(4 * peer, peer = 0, rank_count - 1)]
    values = rank
    call MPI_Alltoallw(MPI_IN_PLACE, unused, unused, unused, values, ones, offsets, types, MPI_COMM_WORLD, ierror)
    call check(all(4 * values == offsets), 'MPI_Alltoallw in place')
    contained_types = -7
    call MPI_Type_get_contents(copy, 1, 1, 2, integers, addresses, contained_types, ierror)
    call check(all(contained_types == [MPI_INTEGER, -7]), 'MPI_Type_get_contents')
    call MPI_Type_free(copy, ierror)
  end subroutine

  subroutine test_bottom()
    integer, volatile :: value
    integer :: datatype
    integer(MPI_ADDRESS_KIND) :: addresses(1)
    call MPI_Get_address(value, addresses(1), ierror)
    call MPI_Type_create_struct(1, [1], addresses, [MPI_INTEGER], datatype, ierror)
    call MPI_Type_commit(datatype, ierror)
    value = rank + 9
    call MPI_Bcast(MPI_BOTTOM, 1, datatype, 0, MPI_COMM_WORLD, ierror)
    call check(value == 9, 'broadcast from MPI_BOTTOM')
    call MPI_Type_free(datatype, ierror)
  end subroutine

  subroutine test_topologies()
    integer :: comm, dims(2), coords(2), degrees(2)
    logical :: periods(2), is_weighted
    call MPI_Cart_create(MPI_COMM_WORLD, 2, [rank_count, 1], [.true., .false.], .false., comm, ierror)
    call MPI_Cart_get(comm, 2, dims, periods, coords, ierror)
    call check(all(periods .eqv. [.true., .false.]) .and. all(coords == [rank, 0]), 'MPI_Cart_get')
    call MPI_Comm_free(comm, ierror)
    call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, [left], MPI_UNWEIGHTED, 1, [right], MPI_UNWEIGHTED, &
                                        MPI_INFO_NULL, .false., comm, ierror)
    call MPI_Dist_graph_neighbors_count(comm, degrees(1), degrees(2), is_weighted, ierror)
    call check(all(degrees == 1) .and. .not. is_weighted, 'MPI_UNWEIGHTED')
    call MPI_Comm_free(comm, ierror)
  end subroutine

  subroutine test_names()
    character(len=MPI_MAX_OBJECT_NAME) :: name
    integer :: length
    call MPI_Comm_set_name(MPI_COMM_SELF, ' ocean  ', ierror)
    name = repeat('x', len(name))
    call MPI_Comm_get_name(MPI_COMM_SELF, name, length, ierror)
    call check(name == ' ocean' .and. length == 6, 'a name keeps leading blanks and is padded')
    name = 'xxxxx'
    call MPI_Comm_get_name(MPI_COMM_SELF, name(:3), length, ierror)
    call check(name == ' ocxx' .and. length == 3, 'a short string is not overrun')
    call MPI_Comm_set_name(MPI_COMM_SELF, repeat('y', len(name)), ierror)
    call MPI_Comm_get_name(MPI_COMM_SELF, name, length, ierror)
    call check(length == MPI_MAX_OBJECT_NAME, 'a name of the maximum length')
  end subroutine

  subroutine test_info()
    character(len=8) :: value
    integer :: info, length
    logical :: is_set
    call MPI_Info_create(info, ierror)
    call MPI_Info_set(info, ' key ', '  a b ', ierror)
    value = 'old'
    call MPI_Info_get(info, 'absent', 8, value, is_set, ierror)
    call check(.not. is_set .and. value == 'old', 'an absent key leaves the value')
    call MPI_Info_get(info, 'key', 100, value, is_set, ierror)
    call check(is_set .and. value == 'a b', 'MPI_Info_get')
    length = 1
    call MPI_Info_get_string(info, 'key  ', length, value, is_set, ierror)
    call check(length == 3 .and. value == 'a', 'MPI_Info_get_string counts no terminator')
    call MPI_Info_free(info, ierror)
  end subroutine

  subroutine test_sizes_and_memory()
    complex(c_double_complex) :: matrix(2, 2)
    integer :: sizes(2)
    type(c_ptr) :: memory
    integer, pointer :: values(:)
    call MPI_Sizeof(matrix, sizes(1), ierror)
    call MPI_Sizeof(1_c_int16_t, sizes(2), ierror)
    call check(all(sizes == [16, 2]), 'MPI_Sizeof')
    call MPI_Alloc_mem(40_MPI_ADDRESS_KIND, MPI_INFO_NULL, memory, ierror)
    call c_f_pointer(memory, values, [10])
    values = 1
    call MPI_Free_mem(values, ierror)
    call check(ierror == MPI_SUCCESS, 'MPI_Free_mem')
    call check(MPI_Aint_diff(MPI_Aint_add(2_8**40, 5_8), 1_8) == 2_8**40 + 4, 'address arithmetic')
  end subroutine

  subroutine test_invalid_arguments()
    integer :: values(1), joined
    integer(MPI_ADDRESS_KIND) :: attribute
    logical :: is_set
    call MPI_Send(values, -1, MPI_INTEGER, right, 0, MPI_COMM_WORLD, ierror)
    call check_error_class(ierror, MPI_ERR_COUNT, 'MPI_Send: count = -1')
    call MPI_Alltoallw(values, values, values, values, values, values, values, values, -12345, ierror)
    call check_error_class(ierror, MPI_ERR_COMM, 'MPI_Alltoallw: comm')
    call MPI_Waitall(-1, values, MPI_STATUSES_IGNORE, ierror)
    call check_error_class(ierror, MPI_ERR_COUNT, 'MPI_Waitall: count = -1')
    call MPI_Comm_get_attr(MPI_COMM_WORLD, 77, attribute, is_set, ierror)
    call check_error_class(ierror, MPI_ERR_KEYVAL, 'MPI_Comm_get_attr: keyval = 77')
    call MPI_Comm_join(0, joined, ierror)
    call check_error_class(ierror, MPI_ERR_UNSUPPORTED_OPERATION, 'MPI_Comm_join')
  end subroutine

end program
