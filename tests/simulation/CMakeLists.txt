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
