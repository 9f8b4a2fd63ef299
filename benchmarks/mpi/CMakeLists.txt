# This directory is also a project of its own, with any MPI library's mpicc and mpicxx as the compilers.
cmake_minimum_required(VERSION 3.22)
if(CMAKE_SOURCE_DIR STREQUAL CMAKE_CURRENT_SOURCE_DIR)
  project(MpiBenchmarks LANGUAGES C CXX)
  include(../../cmake/compiler_options.cmake)
  add_compile_definitions(MPICH_SKIP_MPICXX OMPI_SKIP_MPICXX)
  # Intel MPI runs the MPICH build, so LD_LIBRARY_PATH has to override the run path.
  add_link_options(-Wl,--as-needed,--enable-new-dtags)
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
else()
  link_libraries(mpi_abi)
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks/bin)
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(mpi_benchmark ${sources})
target_include_directories(mpi_benchmark PRIVATE ..)
target_compile_options(mpi_benchmark PRIVATE -O3)
add_executable(startup_benchmark startup_benchmark.c)
