add_library(simulated_cluster STATIC cluster.cpp sick_hosts.cpp simulated_agent.cpp)
target_include_directories(simulated_cluster PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulated_cluster PUBLIC libra_membership)

add_library(membership_simulation_objects OBJECT fencing_test.cpp seeded_faults_test.cpp)
target_link_libraries(membership_simulation_objects PUBLIC GTest::gmock_main simulated_cluster)

function(libra_add_membership_defect name test file)
  libra_add_seeded_defect(membership_simulation_${name} membership_simulation_objects membership/${file} ${ARGN})
  set_tests_properties(membership_simulation_${name} PROPERTIES ENVIRONMENT "GTEST_FILTER=*${test}*")
endfunction()

libra_add_simulation(membership_simulation membership_simulation_objects diagnosis_test.cpp exit_evidence_test.cpp
                     failure_handling_test.cpp idle_route_test.cpp job_boundary_test.cpp job_end_test.cpp join_test.cpp
                     mass_crash_test.cpp processor_types_test.cpp
                     scenarios_test.cpp sick_hosts_test.cpp vote_record_test.cpp)
libra_shard_test(membership_simulation)

libra_add_membership_defect(without_quorum Invariants proposer.cpp "return twice_count > member_count" "return true"
                            "two rosters for one epoch")
libra_add_membership_defect(without_plan_adoption Invariants proposer.cpp "!is_second_phase && vote.accepted_plan"
                            "false && vote.accepted_plan" "two rosters for one epoch")
libra_add_membership_defect(with_early_verdict ShortFaults diagnosis.cpp "silence_s < timeout_s"
                            "silence_s < timeout_s / 2" "false report")
libra_add_membership_defect(without_start_delay SeededFencing coordinator.cpp "= *start_delay_s" "= 0"
                            "host .* runs epoch")
libra_add_membership_defect(without_distant_evidence SeededFencing neighbor_lease.cpp "level < std::ssize(evidence_s_)" "false"
                            "host .* runs epoch")
libra_add_membership_defect(without_lease_quorum SeededFencing quorum_lease.cpp "member_count_ / 2 + 1" "1"
                            "host .* runs epoch")
