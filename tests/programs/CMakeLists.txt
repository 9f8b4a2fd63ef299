# Each source file is one MPI program that the pytest suites run.
file(GLOB sources CONFIGURE_DEPENDS *.c *.cpp)
foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE mpi_abi Threads::Threads)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
endforeach()

if(LIBRA_HAS_FORTRAN)
  add_executable(fortran_failures fortran_failures.f90)
  target_link_libraries(fortran_failures PRIVATE mpi_fortran)
  set_target_properties(fortran_failures PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
endif()
