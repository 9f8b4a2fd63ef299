add_library(freeze_simulation_objects OBJECT freeze_simulation.cpp)
target_include_directories(freeze_simulation_objects PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(freeze_simulation_objects PUBLIC libra_agent GTest::gmock_main)
libra_add_simulation(freeze_simulation freeze_simulation_objects)

libra_add_seeded_defect(freeze_simulation_without_abandonment_report freeze_simulation_objects agent/images/freeze_protocol.cpp
  "decision.objection, is_intact)" "decision.objection, is_intact || true)" "node [0-9]+ was not frozen")
libra_add_seeded_defect(freeze_simulation_without_round_check freeze_simulation_objects agent/images/freeze_protocol.cpp
  "vote.round == round_" "vote.round <= round_" "node [0-9]+ was not frozen")
