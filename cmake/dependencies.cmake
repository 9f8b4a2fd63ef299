# Libraries are header-only, static or copied into the build tree, so that a compute node needs only libc and libstdc++.
find_package(Threads REQUIRED)

# The first python3 in PATH may belong to pyenv, conda or a virtual environment, which lack the system's modules.
find_package(Python3 REQUIRED COMPONENTS Interpreter)
foreach(interpreter ${Python3_EXECUTABLE} /usr/bin/python3)
  execute_process(COMMAND ${interpreter} -c "import jinja2" RESULT_VARIABLE import_status ERROR_QUIET)
  if(import_status EQUAL 0)
    set(LIBRA_GENERATOR_PYTHON ${interpreter})
    break()
  endif()
endforeach()
if(NOT LIBRA_GENERATOR_PYTHON)
  message(FATAL_ERROR "Python3_EXECUTABLE = ${Python3_EXECUTABLE} cannot import jinja2")
endif()

# Defines the imported target `target` from the static archives lib<name>.a, in link order.
function(libra_import_static_libraries target)
  add_library(${target} INTERFACE IMPORTED GLOBAL)
  foreach(name IN LISTS ARGN)
    find_library(LIBRA_ARCHIVE_${name} lib${name}.a REQUIRED)
    target_link_libraries(${target} INTERFACE ${LIBRA_ARCHIVE_${name}})
  endforeach()
endfunction()

# conda-forge has no archive of libsodium. Programs then load it from that environment, like its libstdc++.
find_library(LIBRA_SODIUM_LIBRARY NAMES libsodium.a sodium NAMES_PER_DIR REQUIRED)
add_library(external::sodium INTERFACE IMPORTED GLOBAL)
target_link_libraries(external::sodium INTERFACE ${LIBRA_SODIUM_LIBRARY})
libra_import_static_libraries(external::xxhash xxhash)
libra_import_static_libraries(external::png png z)

# Debian has no archive of ISA-L. Programs find the copy through their run path.
find_library(LIBRA_ISAL_LIBRARY NAMES libisal.so.2 REQUIRED)
find_path(LIBRA_ISAL_INCLUDE_DIR isa-l/erasure_code.h REQUIRED)
set(isal_directory ${PROJECT_BINARY_DIR}/lib/libra-private)
configure_file(${LIBRA_ISAL_LIBRARY} ${isal_directory}/libisal.so.2 COPYONLY)
get_filename_component(isal_prefix ${LIBRA_ISAL_INCLUDE_DIR} DIRECTORY)
if(EXISTS ${isal_prefix}/share/doc/libisal-dev/copyright)
  configure_file(${isal_prefix}/share/doc/libisal-dev/copyright ${isal_directory}/libisal.copyright COPYONLY)
endif()
add_library(external::isal SHARED IMPORTED GLOBAL)
set_target_properties(external::isal PROPERTIES IMPORTED_LOCATION ${isal_directory}/libisal.so.2
                      INTERFACE_INCLUDE_DIRECTORIES ${LIBRA_ISAL_INCLUDE_DIR})

# Only the header: --bind-to loads the library at run time.
find_path(LIBRA_HWLOC_INCLUDE_DIR hwloc.h REQUIRED)

if(LIBRA_BUILD_TESTS)
  find_package(GTest REQUIRED)
  find_package(benchmark REQUIRED)
  libra_import_static_libraries(external::rapidcheck rapidcheck)
endif()
