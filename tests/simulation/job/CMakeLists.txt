file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(job_simulation_objects OBJECT ${sources} ../storage/simulated_disk.cpp)
target_link_libraries(job_simulation_objects PUBLIC GTest::gmock_main simulated_cluster libra_storage)

libra_add_simulation(job_simulation job_simulation_objects)
libra_shard_test(job_simulation)

# The faults that an audit once found in real jobs. Each test stops at the first seed that shows its defect.
function(libra_add_job_defect name)
  libra_add_seeded_defect(job_simulation_${name} job_simulation_objects ${ARGN})
  set_tests_properties(job_simulation_${name}
                       PROPERTIES ENVIRONMENT "GTEST_FILTER=SeededJobs.*;LIBRA_SIMULATION_SEED_COUNT=5000")
endfunction()

# Few or no seeds show these defects, so the fixed `scenario` must fail.
function(libra_add_scenario_defect name file original defect scenario)
  libra_add_seeded_defect(job_simulation_${name} job_simulation_objects ${file} "${original}" "${defect}" "")
  set_tests_properties(job_simulation_${name} PROPERTIES ENVIRONMENT "GTEST_FILTER=JobScenario.${scenario}*"
                                                         PASS_REGULAR_EXPRESSION "1 FAILED TEST")
endfunction()

libra_add_job_defect(without_waiting_for_files membership/coordinator.cpp "!planner.may_former_host_return()" "true"
                     "the job could continue")
libra_add_job_defect(without_recall membership/member_assignment.cpp "view_.is_node(index))" "false)"
                     "the job could continue")
libra_add_job_defect(without_checkpoint_in_plan membership/coordinator.cpp "= gossip_.get_stop_state().checkpoint" "= {}"
                     "ranks start from step")
libra_add_job_defect(with_counted_first_losses membership/host_history.cpp "is_retry = false" "is_retry = true"
                     "the job could continue")
libra_add_job_defect(without_standby_slot membership/lifecycle.cpp "!rejection.is_slot_taken" "true"
                     "a replaced agent does not stand by")
libra_add_job_defect(without_resume_hint membership/report.cpp "needs_resume_hint = true" "needs_resume_hint = false"
                     "the job ends without a resume command")
libra_add_job_defect(with_refused_first_save storage/inventory.cpp "|| entry->second)" "|| true)"
                     "the resume command fails")
libra_add_seeded_defect(job_simulation_with_move_of_thawed_ranks job_simulation_objects membership/restart_planner.cpp
                        "move_id != move.id" "move_id == ~move.id" "ranks continue from")
set_tests_properties(job_simulation_with_move_of_thawed_ranks
                     PROPERTIES ENVIRONMENT "GTEST_FILTER=SeededMoves.Keep*;LIBRA_SIMULATION_SEED_COUNT=5000")
libra_add_scenario_defect(without_resume_evidence membership/initial_member_selection.cpp
                          "(evidence.summary, get_series(candidate, evidence.series).summary)" "(evidence.summary, {})"
                          AResumeThatLosesTheHostWithTheLastCheckpoint)
libra_add_scenario_defect(with_new_job_beside_spares membership/joiner.cpp "|| has_seen_job_ ||" "||"
                          NodesThatReturnWithEmptyOrOldDisks)
libra_add_scenario_defect(with_repeated_step_as_progress membership/restart_planner.cpp "> history.highest_step"
                          ">= history.highest_step" AProgramThatSavesOneStepAgain)
libra_add_scenario_defect(with_final_commit_damage storage/recovery_protocol.cpp "find_lost_commit().has_value()"
                          "find_lost_commit() && false" AHostWithACorruptedCommitRecord)
