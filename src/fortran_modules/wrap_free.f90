! The linker option --wrap=free sends the program's deallocations here; see src/checkpoint/freed_regions.h.
subroutine wrap_free(block) bind(C, name='__wrap_free')
  use, intrinsic :: iso_c_binding, only: c_ptr
  implicit none
  type(c_ptr), value :: block
  interface
    subroutine free_block(block) bind(C, name='mpix_free_block_')
      import
      type(c_ptr), value :: block
    end
  end interface
  call free_block(block)
end
