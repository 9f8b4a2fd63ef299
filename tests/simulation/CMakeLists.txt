# A simulation has one thread.
if(LIBRA_SANITIZERS MATCHES thread)
  return()
endif()

# Builds the GoogleTest program `name` from the object library `objects`. The remaining arguments are sources that take
# precedence over their versions in the product's static libraries.
function(libra_add_simulation name objects)
  add_executable(${name} ${ARGN})
  target_link_libraries(${name} PRIVATE ${objects})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  libra_add_isolated_test(${name} $<TARGET_FILE:${name}>)
  set_tests_properties(${name} PROPERTIES COST 100)  # The longest tests start first.
endfunction()

# Splits the test `name` into four. Under AddressSanitizer, one process would come close to CTest's timeout.
function(libra_shard_test name)
  foreach(shard_index RANGE 3)
    set(test_name ${name})
    if(shard_index GREATER 0)
      string(APPEND test_name _shard_${shard_index})
      libra_add_isolated_test(${test_name} $<TARGET_FILE:${name}>)
    endif()
    set_tests_properties(${test_name} PROPERTIES COST 100 ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard_index}")
  endforeach()
endfunction()

# Builds a simulation with `original` replaced by `defect` in a copy of src/`file`. The test passes if the simulation
# then reports `violation`.
function(libra_add_seeded_defect name objects file original defect violation)
  set(source ${PROJECT_SOURCE_DIR}/src/${file})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} text)
  string(REPLACE "${original}" "${defect}" text "${text}")
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "${text}" @ONLY)
  libra_add_simulation(${name} ${objects} ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  set_tests_properties(${name} PROPERTIES COST 0 PASS_REGULAR_EXPRESSION "seed [0-9]+: ${violation}")
endfunction()

libra_add_subdirectories(.)
