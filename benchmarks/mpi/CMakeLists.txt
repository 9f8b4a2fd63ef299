# This directory is also a project of its own, with any MPI library's mpicc and mpicxx as the compilers. With its
# mpifort as CMAKE_Fortran_COMPILER, that project includes the Fortran benchmarks.
cmake_minimum_required(VERSION 3.22)
if(CMAKE_SOURCE_DIR STREQUAL CMAKE_CURRENT_SOURCE_DIR)
  project(MpiBenchmarks LANGUAGES C CXX)
  include(../../cmake/compiler_options.cmake)
  add_compile_definitions(MPICH_SKIP_MPICXX OMPI_SKIP_MPICXX)
  # Intel MPI runs the MPICH build, so LD_LIBRARY_PATH has to override the run path.
  add_link_options(-Wl,--as-needed,--enable-new-dtags)
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  if(CMAKE_Fortran_COMPILER)
    enable_language(Fortran)
    set(LIBRA_HAS_FORTRAN ON)
    add_subdirectory(../fortran fortran)
  endif()
else()
  link_libraries(mpi_abi)
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks/bin)
endif()

add_library(benchmark_program STATIC program.cpp trial.cpp)
target_include_directories(benchmark_program PUBLIC ..)
target_compile_options(benchmark_program PUBLIC $<$<COMPILE_LANGUAGE:CXX>:-O3>)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/(program|trial)\\.cpp$")
add_executable(mpi_benchmark ${sources})
target_link_libraries(mpi_benchmark PRIVATE benchmark_program)
add_executable(startup_benchmark startup_benchmark.c)
