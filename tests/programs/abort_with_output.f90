! Writes a line to several units in the working directory, and then ends the job in the way that SCENARIO names.
integer(c_int) function end_job() bind(C)
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none
  character(len=32) :: scenario, text
  integer :: new_unit, large_unit, index, scratch_unit

  call get_environment_variable('SCENARIO', scenario)
  large_unit = 2000000
  open(10, file='numbered.log')
  open(large_unit, file='large.log')
  open(newunit=scratch_unit, status='scratch')
  write(text, '(i0)') 17
  open(newunit=new_unit, file='new.log')
  read(text, *) index
  write(10, '(a, i0)') 'step ', index
  write(large_unit, '(a, i0)') 'step ', index
  write(new_unit, '(a, i0)') 'step ', index
  write(text, '(i0)') index
  select case (scenario)
  case ('fatal_error')
    call MPI_Send(index, -1, MPI_INTEGER, 0, 0, MPI_COMM_WORLD)
  case ('in_print')
    print *, abort_job()
  case ('in_file_write')
    write(10, *) abort_job()
  case ('in_internal_write')
    write(text, *) abort_job()
  case ('threads')
    !$omp parallel num_threads(4) private(text)
    write(text, '(i0)') index
    !$omp barrier
    end_job = abort_job()
    !$omp end parallel
  end select
  end_job = abort_job()

contains

  integer function abort_job()
    call MPI_Abort(MPI_COMM_WORLD, 3, abort_job)
  end function

end function
