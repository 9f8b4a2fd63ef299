file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(file_tests OBJECT ${sources})
target_link_libraries(file_tests PUBLIC mpi_test_support)

# At MPI_THREAD_MULTIPLE, blocking collective calls use the I/O thread too.
foreach(level SINGLE MULTIPLE)
  string(TOLOWER file_${level}_test name)
  add_executable(${name} ../support/main.cpp)
  target_link_libraries(${name} PRIVATE file_tests mpi_test_support)
  target_compile_definitions(${name} PRIVATE THREAD_LEVEL=MPI_THREAD_${level})
endforeach()
libra_register_mpi_test(file_single_test 1 3 6x3 4x2_direct)
libra_register_mpi_test(file_multiple_test 1 4x2)
