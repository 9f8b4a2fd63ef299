! mpifort links with --wrap=_gfortran_internal_unpack; see src/bindings/fortran/packed_arguments.h.
subroutine wrap_unpack(array, copy) bind(C, name='__wrap__gfortran_internal_unpack')
  use, intrinsic :: iso_c_binding, only: c_ptr
  implicit none
  type(c_ptr), value :: array, copy
  interface
    subroutine check_packed_argument(copy) bind(C, name='mpix_check_packed_argument_')
      import
      type(c_ptr), value :: copy
    end
    subroutine unpack_copy(array, copy) bind(C, name='__real__gfortran_internal_unpack')
      import
      type(c_ptr), value :: array, copy
    end
  end interface
  call check_packed_argument(copy)
  call unpack_copy(array, copy)
end
