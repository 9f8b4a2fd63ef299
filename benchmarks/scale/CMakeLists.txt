add_executable(scale_benchmark bulk_cases.cpp main.cpp process_usage.cpp)
target_include_directories(scale_benchmark PRIVATE ..)
target_link_libraries(scale_benchmark PRIVATE mpi_abi)
set_target_properties(scale_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks/bin)
