add_library(link_simulation_objects OBJECT link_simulation.cpp simulated_link.cpp)
target_include_directories(link_simulation_objects PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(link_simulation_objects PUBLIC GTest::gmock_main libra_network)

# The remaining arguments are sources that take precedence over their versions in libra_network.
function(libra_add_link_simulation name)
  add_executable(${name} ${ARGN})
  target_link_libraries(${name} PRIVATE link_simulation_objects)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  add_test(NAME ${name} COMMAND ${name})
endfunction()

# Builds the simulation with `original` replaced by `defect` in a copy of `file`. The test passes if the simulation
# then reports `violation`.
function(libra_add_link_defect name file original defect violation)
  set(source ${PROJECT_SOURCE_DIR}/src/network/${file})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} text)
  string(REPLACE "${original}" "${defect}" text "${text}")
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "${text}" @ONLY)
  libra_add_link_simulation(link_simulation_${name} ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  set_tests_properties(link_simulation_${name} PROPERTIES PASS_REGULAR_EXPRESSION "seed [0-9]+: ${violation}")
endfunction()

libra_add_link_simulation(link_simulation)
libra_add_link_defect(without_tag_check frame_reader.cpp "!is_tag_valid(" "false && is_tag_valid(" "wrong message")
libra_add_link_defect(without_sequence_check link_protocol.cpp "sequence_number != received_message_count_ + 1"
                      "sequence_number == 0" "wrong message")
libra_add_link_defect(without_stall_detection link_protocol.cpp "stall_detector_.is_stalled("
                      "false && stall_detector_.is_stalled(" "no recovery")
