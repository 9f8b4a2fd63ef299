module file_representation
  use mpi_f08
  implicit none
contains
  subroutine get_file_extent(datatype, extent, extra_state, ierror)
    type(MPI_Datatype) :: datatype
    integer(MPI_ADDRESS_KIND) :: extent, extra_state
    integer :: ierror
    extent = 4
    ierror = merge(MPI_SUCCESS, MPI_ERR_TYPE, datatype == MPI_INTEGER .and. extra_state == 1000)
  end subroutine

  subroutine write_shifted(userbuf, datatype, count, filebuf, position, extra_state, ierror)
    use, intrinsic :: iso_c_binding, only: c_ptr, c_f_pointer
    type(c_ptr), value :: userbuf, filebuf
    type(MPI_Datatype) :: datatype
    integer :: count, ierror
    integer(MPI_OFFSET_KIND) :: position
    integer(MPI_ADDRESS_KIND) :: extra_state
    integer, pointer :: input(:), output(:)
    call c_f_pointer(userbuf, input, [position + count])
    call c_f_pointer(filebuf, output, [count])
    output = input(position + 1:) + int(extra_state)
    ierror = merge(MPI_SUCCESS, MPI_ERR_TYPE, datatype == MPI_INTEGER)
  end subroutine
end module

program file_test
  use checks
  implicit none
  character(len=100) :: path

  call start_tests()
  call choose_path()
  call test_f08_sections()
  call test_module()
  call test_representation()
  call finish_tests()

contains

  subroutine choose_path()
    use mpi_f08
    real :: fraction
    call random_init(repeatable=.false., image_distinct=.true.)
    call random_number(fraction)
    write (path, '(a, i0)') '/tmp/libra-fortran-file-test-', int(fraction * 1e9)
    call MPI_Bcast(path, len(path), MPI_CHARACTER, 0, MPI_COMM_WORLD)
  end subroutine

  subroutine test_f08_sections()
    use mpi_f08
    type(MPI_File) :: file
    type(MPI_Datatype) :: filetype
    type(MPI_Request) :: request
    type(MPI_Status) :: status
    integer, asynchronous :: field(0:5, 0:21), copy(0:5, 0:21)
    integer :: index, count, ierror
    field = reshape([(index + 1000 * rank, index = 1, size(field))], shape(field))
    copy = -1
    call MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE + MPI_MODE_RDWR + MPI_MODE_DELETE_ON_CLOSE, &
                       MPI_INFO_NULL, file)
    call MPI_Type_create_subarray(2, [4 * rank_count, 20], [4, 20], [4 * rank, 0], MPI_ORDER_FORTRAN, MPI_INTEGER, filetype)
    call MPI_Type_commit(filetype)
    call MPI_File_set_view(file, 16_MPI_OFFSET_KIND, MPI_INTEGER, filetype, 'external32', MPI_INFO_NULL)
    call MPI_File_iwrite_all(file, field(1:4, 1:20), 80, MPI_INTEGER, request)
    call MPI_Wait(request, status)
    call MPI_Get_count(status, MPI_INTEGER, count)
    call check(count == 80, 'count of MPI_File_iwrite_all')
    call MPI_File_read_at_all_begin(file, 0_MPI_OFFSET_KIND, copy(1:4, 1:20), 80_MPI_COUNT_KIND, MPI_INTEGER)
    call MPI_File_read_at_all_end(file, copy(1:4, 1:20), status)
    call check(all(copy(1:4, 1:20) == field(1:4, 1:20)) .and. all(copy(0, :) == -1), 'split read to a section')
    call MPI_File_set_view(file, 0_MPI_OFFSET_KIND, MPI_INTEGER, filetype, 'native', MPI_INFO_NULL)
    call MPI_File_write_all(file, field(1:4, 1:20), 80, MPI_INTEGER, MPI_STATUS_IGNORE)
    copy = -1
    call MPI_File_iread_at_all(file, 0_MPI_OFFSET_KIND, copy(1:4, 1:20), 80, MPI_INTEGER, request)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    call check(all(copy(1:4, 1:20) == field(1:4, 1:20)) .and. all(copy(5, :) == -1), 'nonblocking read to a section')
    call MPI_File_write(file, field(1:4, 1:20), 81, MPI_INTEGER, status, ierror)
    call check(ierror /= MPI_SUCCESS, 'count beyond a section')
    call MPI_Type_free(filetype)
    call MPI_File_close(file)
    call check(file == MPI_FILE_NULL, 'handle after MPI_File_close')
  end subroutine

  subroutine test_module()
    use mpi
    integer :: file, etype, filetype, request, ierror
    integer, asynchronous :: values(1)
    integer(MPI_OFFSET_KIND) :: offset
    character(len=MPI_MAX_DATAREP_STRING) :: representation
    logical :: is_atomic
    call MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, file, ierror)
    call MPI_File_write_ordered(file, [rank], 1, MPI_INTEGER, MPI_STATUS_IGNORE, ierror)
    call MPI_File_get_size(file, offset, ierror)
    call check(offset == 4 * rank_count, 'size after MPI_File_write_ordered')
    call MPI_File_iread_at(file, int(4 * right, MPI_OFFSET_KIND), values, 1, MPI_INTEGER, request, ierror)
    call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
    call check(values(1) == right, 'MPI_File_iread_at')
    call MPI_File_get_view(file, offset, etype, filetype, representation, ierror)
    call check(representation == 'native' .and. etype == MPI_BYTE .and. offset == 0, 'default view')
    call MPI_File_set_atomicity(file, .true., ierror)
    call MPI_File_get_atomicity(file, is_atomic, ierror)
    call check(is_atomic, 'atomic mode')
    call MPI_File_close(file, ierror)
    if (rank == 0) call MPI_File_delete(path, MPI_INFO_NULL, ierror)
    call MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_RDONLY, MPI_INFO_NULL, file, ierror)
    call check_error_class(ierror, MPI_ERR_NO_SUCH_FILE, "'" // trim(path) // "'")
  end subroutine

  subroutine test_representation()
    use file_representation
    type(MPI_File) :: file
    integer :: values(2)
    call MPI_Register_datarep('shifted ', MPI_CONVERSION_FN_NULL, write_shifted, get_file_extent, 1000_MPI_ADDRESS_KIND)
    call MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE + MPI_MODE_RDWR + MPI_MODE_DELETE_ON_CLOSE, &
                       MPI_INFO_NULL, file)
    call MPI_File_set_view(file, int(8 * rank, MPI_OFFSET_KIND), MPI_INTEGER, MPI_INTEGER, 'shifted', MPI_INFO_NULL)
    call MPI_File_write(file, [rank, 7], 2, MPI_INTEGER, MPI_STATUS_IGNORE)
    call MPI_File_read_at(file, 0_MPI_OFFSET_KIND, values, 2, MPI_INTEGER, MPI_STATUS_IGNORE)
    call check(all(values == [rank + 1000, 1007]), 'registered representation')
    call MPI_File_close(file)
  end subroutine

end program
