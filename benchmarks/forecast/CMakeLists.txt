if(NOT LIBRA_HAS_FORTRAN)
  return()
endif()

add_executable(ocean_model message_passing.f90 options.f90 decomposition.f90 ocean.f90 history.f90 main.f90)
target_link_libraries(ocean_model PRIVATE mpi_fortran)
target_compile_options(ocean_model PRIVATE -O3 -Wno-unused-parameter)
set_target_properties(ocean_model PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks/bin)
