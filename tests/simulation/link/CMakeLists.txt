add_library(link_simulation_objects OBJECT link_simulation.cpp simulated_link.cpp)
target_include_directories(link_simulation_objects PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(link_simulation_objects PUBLIC GTest::gmock_main libra_network)

function(libra_add_link_defect name file)
  libra_add_seeded_defect(link_simulation_${name} link_simulation_objects network/${file} ${ARGN})
endfunction()

libra_add_simulation(link_simulation link_simulation_objects)
libra_add_link_defect(without_tag_check frame_reader.cpp "!is_tag_valid(" "false && is_tag_valid(" "wrong message")
libra_add_link_defect(without_sequence_check link_protocol.cpp "sequence_number != received_message_count_ + 1"
                      "sequence_number == 0" "wrong message")
libra_add_link_defect(without_stall_detection link_protocol.cpp "stall_detector_.is_stalled("
                      "false && stall_detector_.is_stalled(" "no recovery")
