# Builds the Fortran modules and mpifort. The entry points are C++ and part of mpi_abi, with gfortran's conventions.
if(NOT LIBRA_HAS_FORTRAN)
  return()
endif()

set(sources ${LIBRA_FORTRAN_MODULES})
set_source_files_properties(${sources} PROPERTIES GENERATED ON)
# The archive holds the comparison operators and the type information of the handles, the targets of --wrap, and a note.
add_library(mpi_fortran STATIC ${sources} block_note.cpp wrap_free.f90 wrap_realloc.f90 wrap_unpack.cpp)
add_dependencies(mpi_fortran generated_bindings)
# The standard's default INTEGER and LOGICAL arguments are interoperable in gfortran, though not by definition.
target_compile_options(mpi_fortran PRIVATE $<$<COMPILE_LANGUAGE:Fortran>:-Wno-c-binding-type>
                                   INTERFACE $<$<COMPILE_LANGUAGE:Fortran>:-fallow-argument-mismatch>)
target_link_libraries(mpi_fortran PUBLIC mpi_abi)
set_target_properties(mpi_fortran PROPERTIES Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/include
                                             ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

# The variants among which src/wrappers/f951.sh selects. Only their .mod files are used.
foreach(variant ${LIBRA_FORTRAN_MODULE_VARIANTS})
  set(source ${PROJECT_BINARY_DIR}/generated/${variant}.f90)
  set(module_file ${PROJECT_BINARY_DIR}/include/libra/${variant}.mod)
  get_filename_component(directory ${module_file} DIRECTORY)
  add_custom_command(
    OUTPUT ${module_file}
    COMMAND ${CMAKE_COMMAND} -E make_directory ${directory}
    COMMAND ${CMAKE_Fortran_COMPILER} -fsyntax-only -I${directory} -I${PROJECT_BINARY_DIR}/include -J${directory} ${source}
    COMMAND ${CMAKE_COMMAND} -E touch ${module_file}
    DEPENDS ${source} mpi_fortran)
  list(APPEND module_files ${module_file})
endforeach()
add_custom_target(module_variants ALL DEPENDS ${module_files})
