add_library(mpi_test_support OBJECT support/mpi_test.cpp)
target_include_directories(mpi_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(mpi_test_support PUBLIC mpi_abi GTest::gmock Threads::Threads)
add_dependencies(mpi_test_support generated_bindings)

# Registers one CTest test of the program `name` for each further argument, a layout: "4" is 4 ranks, and "6x3" is 6
# ranks on 3 virtual nodes. The suffix "_direct" selects --network direct instead of agent, and "_fabric" those links
# over the tcp provider of libfabric.
function(libra_register_mpi_test name)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  foreach(layout IN LISTS ARGN)
    string(REPLACE x ";--virtual-nodes;" options ${layout})
    string(REPLACE _fabric "_direct;--fabric;tcp" options "${options}")
    string(REPLACE _ ";--network;" options "${options}")
    libra_add_isolated_test(${name}_${layout} ${PROJECT_BINARY_DIR}/bin/mpiexec -n ${options} $<TARGET_FILE:${name}>)
    set_tests_properties(${name}_${layout} PROPERTIES TIMEOUT 300 LABELS mpi ENVIRONMENT LIBRA_NETWORK=agent)
    # Ten or more ranks get the weight of nine sessions, since most other sessions keep one core busy.
    if(layout MATCHES "^[0-9][0-9]")
      set_property(TEST ${name}_${layout} APPEND PROPERTY ENVIRONMENT SESSION_NICE_VALUE=-10)
    endif()
  endforeach()
endfunction()

# Builds the sources of the current directory as a GoogleTest program that every rank of a job runs, and registers it
# for the LAYOUTS. THREAD_MULTIPLE selects that thread level.
function(libra_add_mpi_test name)
  cmake_parse_arguments(test THREAD_MULTIPLE "" LAYOUTS ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources} ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/support/main.cpp)
  target_link_libraries(${name} PRIVATE mpi_test_support)
  target_compile_definitions(${name} PRIVATE THREAD_LEVEL=MPI_THREAD_$<IF:$<BOOL:${test_THREAD_MULTIPLE}>,MULTIPLE,SINGLE>)
  libra_register_mpi_test(${name} ${test_LAYOUTS})
endfunction()

libra_add_subdirectories(.)
