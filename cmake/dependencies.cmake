# Libraries are header-only or static, so that a compute node needs only libc and libstdc++.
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

libra_import_static_libraries(external::sodium sodium)
libra_import_static_libraries(external::xxhash xxhash)
libra_import_static_libraries(external::png png z)

# Only the header: --bind-to loads the library at run time.
find_path(LIBRA_HWLOC_INCLUDE_DIR hwloc.h REQUIRED)

if(LIBRA_BUILD_TESTS)
  find_package(GTest REQUIRED)
  find_package(benchmark REQUIRED)
  libra_import_static_libraries(external::rapidcheck rapidcheck)
endif()
