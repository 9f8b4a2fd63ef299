// Gives each linked object an ELF note that locates its copy of the common block mpi_special_arguments_, even if a
// version script hides that symbol and the object is stripped; see src/bindings/fortran/special_arguments.cpp.

// Weak, so that the linker takes no member of an archive for it.
[[gnu::weak, gnu::visibility("default")]] extern char special_arguments[] asm("mpi_special_arguments_");
// The link option -u names it. It is hidden so that no shared library satisfies that reference.
[[gnu::visibility("hidden")]] void* block_pointer asm("mpix_block_pointer_") = special_arguments;

// The fields are the sizes of the name and the value, the type, the name, and the offset of the pointer.
asm(R"(
  .pushsection .note.libra, "a", %note
  .balign 4
  .long 12, 4, 1
  .asciz "Libra block"
  .long mpix_block_pointer_ - .
  .popsection
)");
