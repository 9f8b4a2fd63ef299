add_executable(uneven_work uneven_work.cpp)
target_include_directories(uneven_work PRIVATE ..)
target_link_libraries(uneven_work PRIVATE mpi_abi)
set_target_properties(uneven_work PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks/bin)
