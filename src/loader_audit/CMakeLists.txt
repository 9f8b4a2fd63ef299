# The dynamic loader runs this library in every rank before libc is loaded, so it must not depend on any library.
set_directory_properties(PROPERTIES COMPILE_OPTIONS "-Wall;-Wextra" LINK_OPTIONS "")
add_library(libra_loader_audit MODULE loader_audit.cpp static_storage.cpp)
target_include_directories(libra_loader_audit PRIVATE ..)
target_compile_options(libra_loader_audit PRIVATE -fno-builtin -fno-exceptions -fno-stack-protector)
target_link_options(libra_loader_audit PRIVATE -nostdlib LINKER:--no-undefined LINKER:--as-needed)
set_target_properties(libra_loader_audit PROPERTIES PREFIX "" LINKER_LANGUAGE C)

# The directory for LD_LIBRARY_PATH; see src/agent/ranks/library_selection.h.
file(MAKE_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libra)
file(CREATE_LINK ../libmpi_abi.so.1 ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libra/libmpi_abi.so.1 SYMBOLIC)
