# Builds the Fortran modules and mpifort. The entry points are C++ and part of mpi_abi, with gfortran's conventions.
if(NOT LIBRA_HAS_FORTRAN)
  return()
endif()

set(sources ${LIBRA_FORTRAN_MODULES})
set_source_files_properties(${sources} PROPERTIES GENERATED ON)
# The archive holds the comparison operators and the type information of the handles, and the targets of --wrap.
add_library(mpi_fortran STATIC ${sources} wrap_free.f90 wrap_realloc.f90 wrap_unpack.f90)
add_dependencies(mpi_fortran generated_bindings)
# The standard's default INTEGER and LOGICAL arguments are interoperable in gfortran, though not by definition.
target_compile_options(mpi_fortran PRIVATE -Wno-c-binding-type INTERFACE $<$<COMPILE_LANGUAGE:Fortran>:-fallow-argument-mismatch>)
target_link_libraries(mpi_fortran PUBLIC mpi_abi)
set_target_properties(mpi_fortran PROPERTIES Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/include
                                             ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

# The module mpi for programs with promoted real kinds, in which every buffer is checked. Only the .mod file is used.
set(source ${PROJECT_BINARY_DIR}/generated/all_buffers/mpi.f90)
set(directory ${PROJECT_BINARY_DIR}/include/libra/all_buffers)
add_custom_command(
  OUTPUT ${directory}/mpi.mod
  COMMAND ${CMAKE_COMMAND} -E make_directory ${directory}
  COMMAND ${CMAKE_Fortran_COMPILER} -fsyntax-only -I${directory} -I${PROJECT_BINARY_DIR}/include -J${directory} ${source}
  COMMAND ${CMAKE_COMMAND} -E touch ${directory}/mpi.mod
  DEPENDS ${source} mpi_fortran)
add_custom_target(all_buffers_module ALL DEPENDS ${directory}/mpi.mod)
