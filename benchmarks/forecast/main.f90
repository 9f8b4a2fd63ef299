! A forecast without checkpoint calls, which any MPI library can build. docs/rehearsal.md describes it.
program ocean_model
  use, intrinsic :: iso_fortran_env, only: int64, output_unit, real32, real64
  use decomposition
  use history
  use message_passing
  use ocean
  use options
  implicit none

  type(model_options) :: settings
  type(rank_block) :: block
  type(ocean_state) :: state
  real(real64) :: start_time, step_start_time
  integer(int64) :: checksum
  integer :: step, ierror

  call MPI_Init(ierror)
  call read_settings()
  block = create_block(int(settings%state_kb * 1000_int64 / bytes_per_cell), settings%group_size)
  call initialize_state(state, block)
  start_time = MPI_Wtime()
  step_start_time = start_time
  do step = 1, settings%step_count
    call advance_state(state, block, settings%sweep_count)
    if (block%rank == 0) call log_step()
    if (mod(step, settings%history_interval) /= 0) cycle
    call write_record(step / settings%history_interval - 1)
    if (settings%stop_path == '') cycle
    if (is_stop_requested()) exit
  end do
  call close_group_file()
  call MPI_Reduce(compute_hash(state), checksum, 1, MPI_INTEGER8, MPI_BXOR, 0, MPI_COMM_WORLD, ierror)
  if (block%rank == 0) write (output_unit, '(a, z11.11)') 'checksum ', checksum
  call MPI_Finalize(ierror)

contains

  subroutine read_settings()
    character(:), allocatable :: error
    integer :: rank, rank_count
    call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
    call MPI_Comm_size(MPI_COMM_WORLD, rank_count, ierror)
    call parse_options(settings, error)
    if (error == '') then
      if (mod(rank_count, settings%group_size) == 0) return
      error = '--group-size must divide the rank count'
    end if
    if (rank == 0) call abort_model(error // new_line('a') // usage)
    call MPI_Barrier(MPI_COMM_WORLD, ierror)
  end subroutine

  ! The duration includes the record of the step before, and any pause or restart since that step's line.
  subroutine log_step()
    real(real64) :: time
    integer :: clock(8)
    time = MPI_Wtime()
    call date_and_time(values=clock)
    write (output_unit, '(a, i0, a, f18.16, a, 2(i2.2, ":"), i2.2, ".", i3.3, 2(a, f10.3))') 'step ', step, ' peak ', &
      state%peak, ' clock ', clock(5:8), ' elapsed_s ', time - start_time, ' duration_s ', time - step_start_time
    flush (output_unit)
    step_start_time = time
  end subroutine

  ! Collective.
  logical function is_stop_requested()
    logical :: has_stop_file
    inquire (file=settings%stop_path, exist=has_stop_file)
    call MPI_Allreduce(has_stop_file, is_stop_requested, 1, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD, ierror)
  end function

  subroutine write_record(record_index)
    integer, intent(in) :: record_index
    real(real32), allocatable :: values(:, :, :)
    allocate (values, source=real(state%mean(:, :, :min(settings%history_level_count, block%cell_counts(3))), real32))
    if (settings%writes_group_files) call write_group_record(block, values, record_index, settings%records_per_file)
    if (settings%writes_collective_files) call write_collective_record(block, values, record_index)
    if (settings%writes_box_files) call write_collective_group_record(block, values, record_index)
    call reset_mean(state)
  end subroutine

end program
