if(NOT LIBRA_HAS_FORTRAN)
  return()
endif()

add_library(fortran_checks STATIC checks.f90 mixed_language.c)
target_link_libraries(fortran_checks PUBLIC mpi_fortran)

file(GLOB sources CONFIGURE_DEPENDS *_test.f *_test.f90)
foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  add_executable(fortran_${name} ${source})
  target_link_libraries(fortran_${name} PRIVATE fortran_checks)
  libra_register_mpi_test(fortran_${name} 1 3 4x2)
endforeach()
# Its mismatched argument types are the point of the test.
set_source_files_properties(include_file_test.f PROPERTIES COMPILE_OPTIONS -w)
# It includes mpif.h, and passes unallocated arrays.
set_source_files_properties(ignored_argument_test.f90 PROPERTIES COMPILE_OPTIONS "-w;-fno-sanitize=null")
