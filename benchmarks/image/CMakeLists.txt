add_executable(image_stall image_stall.cpp)
target_include_directories(image_stall PRIVATE ..)
target_link_libraries(image_stall PRIVATE mpi_abi)
set_target_properties(image_stall PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks/bin)
