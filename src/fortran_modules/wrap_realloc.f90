! The linker option --wrap=realloc sends the program's reallocations here; see src/checkpoint/freed_regions.h.
type(c_ptr) function wrap_realloc(block, byte_count) bind(C, name='__wrap_realloc')
  use, intrinsic :: iso_c_binding, only: c_ptr, c_size_t
  implicit none
  type(c_ptr), value :: block
  integer(c_size_t), value :: byte_count
  interface
    type(c_ptr) function reallocate_block(block, byte_count) bind(C, name='mpix_reallocate_block_')
      import
      type(c_ptr), value :: block
      integer(c_size_t), value :: byte_count
    end
  end interface
  wrap_realloc = reallocate_block(block, byte_count)
end
