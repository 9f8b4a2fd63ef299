libra_add_test(slow_host_simulation libra_progress)

add_executable(slow_host_replay replay/main.cpp)
target_include_directories(slow_host_replay PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(slow_host_replay PRIVATE libra_progress)
set_target_properties(slow_host_replay PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
