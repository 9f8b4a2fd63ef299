! History files in the working directory. A record holds the running mean in single precision.
module history
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32
  use decomposition
  use message_passing
  implicit none
  private
  public :: write_group_record, close_group_file, write_collective_record, write_collective_group_record

  integer, parameter :: no_unit = -1
  ! Stays open between records, and is never flushed, as in models that have no checkpoint call.
  integer :: group_unit = no_unit

contains

  ! The first rank of each group appends its members' blocks to history-GROUP-FILE.dat with ordinary Fortran I/O.
  ! The file starts with its record count, which is updated in place as in a NetCDF file.
  subroutine write_group_record(block, values, record_index, records_per_file)
    type(rank_block), intent(in) :: block
    real(real32), contiguous, intent(in) :: values(:, :, :)
    integer, intent(in) :: record_index, records_per_file
    real(real32), allocatable :: member_values(:)
    character(64) :: path
    integer(int64) :: earlier_record_count, record_bytes
    integer :: member, ierror

    if (mod(block%rank, block%group_size) /= 0) then
      call MPI_Send(values, size(values), MPI_REAL4, 0, 0, block%group_communicator, ierror)
      return
    end if
    earlier_record_count = mod(record_index, records_per_file)
    if (earlier_record_count == 0) then
      call close_group_file()
      write (path, '(a, i0.5, a, i0.5, a)') 'history-', block%group_index, '-', record_index / records_per_file, '.dat'
      open (newunit=group_unit, file=path, access='stream', status='replace', action='write')
    end if
    record_bytes = 4 * size(values, kind=int64) * block%group_size
    write (group_unit, pos=5 + earlier_record_count * record_bytes) values
    allocate (member_values(size(values)))
    do member = 1, block%group_size - 1
      call MPI_Recv(member_values, size(values), MPI_REAL4, member, 0, block%group_communicator, MPI_STATUS_IGNORE, ierror)
      write (group_unit) member_values
    end do
    write (group_unit, pos=1) int(earlier_record_count + 1, int32)
  end subroutine

  subroutine close_group_file()
    if (group_unit /= no_unit) close (group_unit)
    group_unit = no_unit
  end subroutine

  ! All ranks write the global array to history-all-RECORD.dat with collective MPI-IO. That needs a shared file system.
  subroutine write_collective_record(block, values, record_index)
    type(rank_block), intent(in) :: block
    real(real32), contiguous, intent(in) :: values(:, :, :)
    integer, intent(in) :: record_index
    character(64) :: path
    write (path, '(a, i0.5, a)') 'history-all-', record_index, '.dat'
    call write_box(path, MPI_COMM_WORLD, block%block_counts, block%coordinates, values)
  end subroutine

  ! Each group writes its box to history-box-GROUP-RECORD.dat with collective MPI-IO.
  subroutine write_collective_group_record(block, values, record_index)
    type(rank_block), intent(in) :: block
    real(real32), contiguous, intent(in) :: values(:, :, :)
    integer, intent(in) :: record_index
    character(64) :: path
    write (path, '(a, i0.5, a, i0.5, a)') 'history-box-', block%group_index, '-', record_index, '.dat'
    call write_box(path, block%group_communicator, block%member_counts, mod(block%coordinates, block%member_counts), values)
  end subroutine

  ! The ranks of `communicator` form a box of `block_counts` blocks, and `values` is the block at `coordinates`.
  subroutine write_box(path, communicator, block_counts, coordinates, values)
    character(*), intent(in) :: path
    integer, intent(in) :: communicator, block_counts(3), coordinates(3)
    real(real32), contiguous, intent(in) :: values(:, :, :)
    integer :: file, file_type, ierror

    call MPI_Type_create_subarray(3, shape(values) * block_counts, shape(values), shape(values) * coordinates, &
                                  MPI_ORDER_FORTRAN, MPI_REAL4, file_type, ierror)
    call MPI_Type_commit(file_type, ierror)
    call MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL, ierror)
    call MPI_File_open(communicator, trim(path), MPI_MODE_CREATE + MPI_MODE_WRONLY, MPI_INFO_NULL, file, ierror)
    call MPI_File_set_view(file, 0_MPI_OFFSET_KIND, MPI_REAL4, file_type, 'native', MPI_INFO_NULL, ierror)
    call MPI_File_write_all(file, values, size(values), MPI_REAL4, MPI_STATUS_IGNORE, ierror)
    call MPI_File_close(file, ierror)
    call MPI_Type_free(file_type, ierror)
  end subroutine

end module
