file(GLOB sources CONFIGURE_DEPENDS workload/*.cpp)
add_executable(audit_workload ${sources})
target_link_libraries(audit_workload PRIVATE mpi_abi external::xxhash)
set_target_properties(audit_workload PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
