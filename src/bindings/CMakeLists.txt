set(generator_directory ${PROJECT_SOURCE_DIR}/tools/bindgen)
file(GLOB generator_files CONFIGURE_DEPENDS ${generator_directory}/*.py ${generator_directory}/templates/*)
file(GLOB api_files CONFIGURE_DEPENDS api/*.api)
list(TRANSFORM api_files REPLACE ".*/(.*)\\.api$" "${PROJECT_BINARY_DIR}/generated/\\1.cpp" OUTPUT_VARIABLE entry_points)
list(TRANSFORM entry_points REPLACE "\\.cpp$" _fortran.cpp OUTPUT_VARIABLE fortran_entry_points)
list(APPEND entry_points ${fortran_entry_points})
set(headers ${PROJECT_BINARY_DIR}/include/mpi.h ${PROJECT_BINARY_DIR}/include/mpix.h ${PROJECT_BINARY_DIR}/include/mpif.h)
foreach(variant all_buffers descriptors external plain)
  list(APPEND headers ${PROJECT_BINARY_DIR}/include/libra/${variant}/mpif.h)
endforeach()
set(fortran_modules libra_mpi_types libra_mpi_callbacks mpi mpi_f08 mpix)
list(TRANSFORM fortran_modules REPLACE .+ ${PROJECT_BINARY_DIR}/generated/\\0.f90)
set(LIBRA_FORTRAN_MODULES ${fortran_modules} PARENT_SCOPE)
set(module_variants all_buffers/mpi all_buffers/mpi_f08 descriptors/mpi plain_module/mpi)
set(LIBRA_FORTRAN_MODULE_VARIANTS ${module_variants} PARENT_SCOPE)
list(TRANSFORM module_variants REPLACE .+ ${PROJECT_BINARY_DIR}/generated/\\0.f90)
set(function_list ${PROJECT_BINARY_DIR}/generated/functions.md)

add_custom_command(
  OUTPUT ${entry_points} ${headers} ${fortran_modules} ${module_variants} ${function_list}
         ${PROJECT_BINARY_DIR}/${LIBRA_GFORTRAN_DIRECTORY}/procedures.txt
  COMMAND ${LIBRA_GENERATOR_PYTHON} -B -m bindgen ${CMAKE_CURRENT_SOURCE_DIR}/api ${PROJECT_BINARY_DIR}
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tools
  DEPENDS ${generator_files} ${api_files} api/constants.txt
  COMMENT "Generating the MPI bindings")
add_custom_target(generated_bindings DEPENDS ${headers})
add_custom_target(update_function_list COMMAND ${CMAKE_COMMAND} -E copy ${function_list} ${PROJECT_SOURCE_DIR}/docs/)
add_dependencies(update_function_list generated_bindings)

file(GLOB sources CONFIGURE_DEPENDS *.cpp fortran/*.cpp glue/*.cpp)
add_library(mpi_abi SHARED ${sources} ${entry_points})
add_dependencies(mpi_abi generated_bindings)
target_include_directories(mpi_abi PUBLIC ${PROJECT_BINARY_DIR}/include)
target_compile_definitions(mpi_abi PRIVATE LIBRA_VERSION="${PROJECT_VERSION}")
target_compile_options(mpi_abi PRIVATE -fno-tree-slp-vectorize) # See src/p2p/CMakeLists.txt.
target_link_libraries(mpi_abi PRIVATE libra_construction libra_io libra_runtime libra_window)
target_link_options(mpi_abi PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map LINKER:-z,defs
                                    LINKER:-z,nodelete LINKER:-Bsymbolic-functions)
# A profiling library may replace the Fortran procedures that the adapters for array descriptors call.
target_link_options(mpi_abi PRIVATE LINKER:--export-dynamic-symbol=mpi_*_ LINKER:--export-dynamic-symbol=mpix_*_)
# See static_destructors.cpp.
target_link_options(mpi_abi PRIVATE LINKER:--wrap=__cxa_atexit,--wrap=atexit,--wrap=__cxa_thread_atexit)
set_target_properties(mpi_abi PROPERTIES SOVERSION 1 SKIP_BUILD_RPATH ON
                                         LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
