# Programs that check what MPI calls leave changed in the calling process.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

add_executable(process_settings process_settings.c)
target_compile_definitions(process_settings PRIVATE _GNU_SOURCE)
target_link_libraries(process_settings PRIVATE mpi_abi)

if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  return()
endif()
add_library(register_state STATIC register_state.c)
add_executable(register_calls register_calls.c)
target_link_libraries(register_calls PRIVATE register_state mpi_abi)
if(LIBRA_HAS_FORTRAN)
  add_executable(fortran_register_calls fortran_register_calls.f90)
  target_link_libraries(fortran_register_calls PRIVATE register_state mpi_fortran)
endif()
