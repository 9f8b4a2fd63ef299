! The model uses mpif.h, because another library's modules may come from an incompatible compiler.
module message_passing
  use, intrinsic :: iso_fortran_env, only: error_unit
  implicit none
  include 'mpif.h'

contains

  subroutine abort_model(message)
    character(*), intent(in) :: message
    integer :: ierror
    write (error_unit, '(2a)') 'ocean_model: ', message
    call MPI_Abort(MPI_COMM_WORLD, 2, ierror)
  end subroutine

end module
