add_executable(network_floor connections.cpp main.cpp schedule.cpp step.cpp)
target_include_directories(network_floor PRIVATE ..)
target_link_libraries(network_floor PRIVATE libra_base)
set_target_properties(network_floor PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks/bin)
