add_executable(journal_cost journal_cost.cpp)
target_include_directories(journal_cost PRIVATE ..)
target_link_libraries(journal_cost PRIVATE mpi_abi ${CMAKE_DL_LIBS})
set_target_properties(journal_cost PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks/bin)
