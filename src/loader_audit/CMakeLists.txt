# The dynamic loader runs this library in every rank before libc is loaded, so it must not depend on any library.
set_directory_properties(PROPERTIES COMPILE_OPTIONS "-Wall;-Wextra" LINK_OPTIONS "")
add_library(libra_loader_audit MODULE loader_audit.cpp)
target_include_directories(libra_loader_audit PRIVATE ..)
target_compile_options(libra_loader_audit PRIVATE -fno-builtin -fno-exceptions -fno-stack-protector)
target_link_options(libra_loader_audit PRIVATE -nostdlib LINKER:--no-undefined LINKER:--as-needed)
set_target_properties(libra_loader_audit PROPERTIES PREFIX "" LINKER_LANGUAGE C)
