module test_callbacks
  use, intrinsic :: iso_c_binding
  use checks
  use mpi_f08
  implicit none
  type(MPI_Datatype) :: map_type
  type(MPI_Comm) :: failed_comm
  integer :: handled_code = MPI_SUCCESS
  integer(MPI_ADDRESS_KIND) :: deleted_sum = 0

contains

  ! Composes maps x -> a x + b, which is not commutative.
  subroutine compose_maps(invec, inoutvec, len, datatype)
    type(c_ptr), value :: invec, inoutvec
    integer :: len
    type(MPI_Datatype) :: datatype
    integer, pointer :: first(:, :), second(:, :)
    call check(datatype == map_type, 'datatype of a user operation')
    call c_f_pointer(invec, first, [2, len])
    call c_f_pointer(inoutvec, second, [2, len])
    second(2, :) = second(1, :) * first(2, :) + second(2, :)
    second(1, :) = second(1, :) * first(1, :)
  end subroutine

  subroutine compose_many_maps(invec, inoutvec, len, datatype)
    type(c_ptr), value :: invec, inoutvec
    integer(MPI_COUNT_KIND) :: len
    type(MPI_Datatype) :: datatype
    call compose_maps(invec, inoutvec, int(len), datatype)
  end subroutine

  subroutine add_integers(invec, inoutvec, len, datatype)
    type(c_ptr), value :: invec, inoutvec
    integer :: len, byte_count
    type(MPI_Datatype) :: datatype
    integer, pointer :: first(:), second(:)
    call MPI_Type_size(datatype, byte_count)
    call c_f_pointer(invec, first, [len * byte_count / 4])
    call c_f_pointer(inoutvec, second, shape(first))
    second = second + first
  end subroutine

  subroutine record_error(comm, error_code)
    type(MPI_Comm) :: comm
    integer :: error_code
    failed_comm = comm
    handled_code = error_code
  end subroutine

  ! Adds the extra state to a positive value, and fails for any other.
  subroutine copy_attribute(comm, keyval, extra_state, value_in, value_out, flag, ierror)
    type(MPI_Comm) :: comm
    integer :: keyval, ierror
    integer(MPI_ADDRESS_KIND) :: extra_state, value_in, value_out
    logical :: flag
    call check(comm == MPI_COMM_SELF .and. keyval /= MPI_KEYVAL_INVALID, 'arguments of the copy callback')
    value_out = value_in + extra_state
    flag = .true.
    ierror = merge(MPI_SUCCESS, MPI_ERR_IO, value_in > 0)
  end subroutine

  subroutine delete_attribute(comm, keyval, value, extra_state, ierror)
    type(MPI_Comm) :: comm
    integer :: keyval, ierror
    integer(MPI_ADDRESS_KIND) :: value, extra_state
    call check(comm /= MPI_COMM_NULL .and. keyval > 0 .and. extra_state == 3, 'arguments of the delete callback')
    deleted_sum = deleted_sum + value
    ierror = MPI_SUCCESS
  end subroutine

  subroutine query_request(extra_state, status, ierror)
    integer(MPI_ADDRESS_KIND) :: extra_state
    type(MPI_Status) :: status
    integer :: ierror
    status%MPI_TAG = int(extra_state)
    call MPI_Status_set_elements(status, MPI_BYTE, 5000000000_MPI_COUNT_KIND, ierror)
  end subroutine

  subroutine free_request(extra_state, ierror)
    integer(MPI_ADDRESS_KIND) :: extra_state
    integer :: ierror
    extra_state = 0
    ierror = MPI_SUCCESS
  end subroutine

  subroutine cancel_request(extra_state, complete, ierror)
    integer(MPI_ADDRESS_KIND) :: extra_state
    logical :: complete
    integer :: ierror
    if (.not. complete) extra_state = extra_state + 1
    ierror = MPI_SUCCESS
  end subroutine

end module

! Callbacks, large counts, and objects that Fortran shares with C.
program callback_test
  use test_callbacks
  implicit none
  integer :: ierror

  interface
    integer(c_intptr_t) function read_attribute_in_c(comm, keyval) bind(C)
      import
      integer(c_int), value :: comm, keyval
    end function
    integer(c_intptr_t) function set_attribute_in_c(comm, keyval) bind(C)
      import
      integer(c_int), value :: comm, keyval
    end function
    integer(c_int) function read_status_tag_in_c(status) bind(C)
      import
      type(MPI_Status) :: status
    end function
  end interface

  call start_tests()
  call test_user_operations()
  call test_operation_on_freed_type()
  call test_error_handler()
  call test_attribute_callbacks()
  call test_attributes_between_languages()
  call test_generalized_request()
  call test_large_counts()
  call finish_tests()

contains

  subroutine test_user_operations()
    type(MPI_Op) :: operations(2)
    integer :: map(2), expected_offset, i
    expected_offset = 0
    do i = 0, rank_count - 1
      expected_offset = 10 * expected_offset + i + 1
    end do
    call MPI_Type_contiguous(2, MPI_INTEGER, map_type)
    call MPI_Type_commit(map_type)
    call MPI_Op_create(compose_maps, .false., operations(1))
    call MPI_Op_create_c(compose_many_maps, .false., operations(2))
    do i = 1, 2
      call MPI_Allreduce([10, rank + 1], map, 1, map_type, operations(i), MPI_COMM_WORLD)
      call check(map(2) == expected_offset, 'a user operation in rank order')
      call MPI_Op_free(operations(i))
    end do
    call check(all(operations == MPI_OP_NULL), 'freed operations')
    call MPI_Type_free(map_type)
  end subroutine

  ! The second type would get the integer handle of the first if MPI_Type_free released that at once.
  subroutine test_operation_on_freed_type()
    type(MPI_Datatype) :: pair_type, later_type
    type(MPI_Op) :: operation
    type(MPI_Request) :: request
    integer, asynchronous :: sums(2)
    call MPI_Type_contiguous(2, MPI_INTEGER, pair_type)
    call MPI_Type_commit(pair_type)
    call MPI_Op_create(add_integers, .true., operation)
    call MPI_Allreduce_init(MPI_IN_PLACE, sums, 1, pair_type, operation, MPI_COMM_WORLD, MPI_INFO_NULL, request)
    call MPI_Type_free(pair_type)
    call MPI_Type_contiguous(1, MPI_INTEGER, later_type)
    sums = [1, 2]
    call MPI_Start(request)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    call check(all(sums == [1, 2] * rank_count), 'a user operation that queries its freed datatype')
    call MPI_Request_free(request)
    call MPI_Type_free(later_type)
    call MPI_Op_free(operation)
  end subroutine

  subroutine test_error_handler()
    type(MPI_Comm) :: comm
    type(MPI_Errhandler) :: handler
    integer :: values(4)
    values = 0
    call MPI_Comm_dup(MPI_COMM_WORLD, comm)
    call MPI_Comm_create_errhandler(record_error, handler)
    call MPI_Comm_set_errhandler(comm, handler)
    call MPI_Errhandler_free(handler)
    call MPI_Send(rank, 1, MPI_INTEGER, rank_count, 0, comm, ierror)
    call check(failed_comm == comm .and. handled_code == ierror, 'arguments of an error handler')
    call check_error_class(handled_code, MPI_ERR_RANK, 'MPI_Send: dest')
    call MPI_Send(values(::2), 3, MPI_INTEGER, right, 0, comm)
    call check_error_class(handled_code, MPI_ERR_BUFFER, 'MPI_Send: count = 3')
    call MPI_Comm_free(comm)
  end subroutine

  subroutine test_attribute_callbacks()
    integer(MPI_ADDRESS_KIND), parameter :: large_value = 2_MPI_ADDRESS_KIND**40
    integer(MPI_ADDRESS_KIND) :: value
    type(MPI_Comm) :: copy
    integer :: key
    logical :: is_set
    value = 3
    call MPI_Comm_create_keyval(copy_attribute, delete_attribute, key, value)
    value = large_value
    call MPI_Comm_set_attr(MPI_COMM_SELF, key, value)
    call MPI_Comm_dup(MPI_COMM_SELF, copy)
    call MPI_Comm_get_attr(copy, key, value, is_set)
    call check(is_set .and. value == large_value + 3, 'value from the copy callback')
    call MPI_Comm_free(copy)
    call MPI_Comm_set_attr(MPI_COMM_SELF, key, -1_MPI_ADDRESS_KIND)
    call check(deleted_sum == 2 * large_value + 3, 'values in the delete callback')
    call MPI_Comm_dup(MPI_COMM_SELF, copy, ierror)
    call check(ierror == MPI_ERR_IO .and. copy == MPI_COMM_NULL, 'error of the copy callback')
    call MPI_Comm_delete_attr(MPI_COMM_SELF, key)
  end subroutine

  subroutine test_attributes_between_languages()
    integer(MPI_ADDRESS_KIND) :: value, address
    type(MPI_Comm) :: comm
    integer :: key
    logical :: is_set
    call MPI_Comm_dup(MPI_COMM_SELF, comm)
    call MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, key, 0_MPI_ADDRESS_KIND)
    call MPI_Comm_set_attr(comm, key, -42_MPI_ADDRESS_KIND)
    call check(read_attribute_in_c(comm%MPI_VAL, key) == -42, 'C gets the address of a Fortran value')
    address = set_attribute_in_c(comm%MPI_VAL, key)
    call MPI_Comm_get_attr(comm, key, value, is_set)
    call check(value == address, 'Fortran gets a C value as an integer')
    call MPI_Comm_get_attr(comm, MPI_HOST, value, is_set)
    call check(is_set .and. value == MPI_PROC_NULL, 'a predefined attribute is a value')
    call MPI_Comm_free(comm)
  end subroutine

  subroutine test_generalized_request()
    integer(MPI_ADDRESS_KIND), volatile :: state
    integer(MPI_COUNT_KIND) :: byte_count
    type(MPI_Request) :: request
    type(MPI_Status) :: status, copy
    integer :: status_array(MPI_STATUS_SIZE)
    state = 10
    call MPI_Grequest_start(query_request, free_request, cancel_request, state, request)
    call MPI_Cancel(request)
    call MPI_Grequest_complete(request)
    call MPI_Wait(request, status)
    call check(status%MPI_TAG == 11 .and. state == 0, 'callbacks of a generalized request')
    call MPI_Status_f082f(status, status_array)
    call MPI_Status_f2f08(status_array, copy)
    call MPI_Get_count(copy, MPI_BYTE, byte_count)
    call check(status_array(MPI_TAG) == 11 .and. byte_count == 5000000000_MPI_COUNT_KIND, 'status conversions')
    call check(read_status_tag_in_c(status) == 11, 'a status in C')
    call check(read_status_tag_in_c(MPI_STATUS_IGNORE) == MPI_UNDEFINED, 'MPI_F08_STATUS_IGNORE')
  end subroutine

  subroutine test_large_counts()
    integer(MPI_COUNT_KIND) :: large_size
    type(MPI_Datatype) :: datatype
    integer :: small_size, value
    call MPI_Type_contiguous(3000000000_MPI_COUNT_KIND, MPI_REAL8, datatype)
    call MPI_Type_size(datatype, large_size)
    call MPI_Type_size(datatype, small_size)
    call check(large_size == 24000000000_MPI_COUNT_KIND .and. small_size == MPI_UNDEFINED, 'size of a large type')
    call MPI_Type_free(datatype)
    call MPI_Sendrecv(rank, 1_MPI_COUNT_KIND, MPI_INTEGER, right, 0, value, 2_MPI_COUNT_KIND**32, MPI_INTEGER, left, 0, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE, ierror)
    call check(ierror == MPI_SUCCESS .and. value == left, 'a count above 32 bits')
  end subroutine

end program
