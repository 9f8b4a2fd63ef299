cmake_minimum_required(VERSION 3.22)
project(Libra VERSION 0.1.0 LANGUAGES C CXX)

option(LIBRA_BUILD_TESTS "Build the tests and benchmarks" ON)
set(LIBRA_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

include(cmake/compiler_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/fortran.cmake)
include(cmake/targets.cmake)

libra_add_subdirectories(src)
libra_add_subdirectories(examples)
if(LIBRA_BUILD_TESTS)
  enable_testing()
  libra_add_subdirectories(tests)
  libra_add_subdirectories(benchmarks)
endif()
