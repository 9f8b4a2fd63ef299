file(GLOB sources CONFIGURE_DEPENDS workload/*.cpp)
add_executable(audit_workload ${sources})
target_link_libraries(audit_workload PRIVATE mpi_abi external::xxhash)
set_target_properties(audit_workload PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

# It is loaded before the runtime of any sanitizer.
add_library(audit_disk_faults MODULE disk_faults.cpp)
target_compile_options(audit_disk_faults PRIVATE -fno-sanitize=all)
target_link_options(audit_disk_faults PRIVATE -fno-sanitize=all)
set_target_properties(audit_disk_faults PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
