# ThreadSanitizer sees neither other processes nor two mappings of one file. These tests therefore run the MPI tests
# with each rank as a thread, on a single mapping of the node's shared memory.
add_executable(run_rank_threads main.cpp)
target_link_libraries(run_rank_threads PRIVATE libra_transport ${CMAKE_DL_LIBS})
set_target_properties(run_rank_threads PROPERTIES ENABLE_EXPORTS ON RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

if(NOT LIBRA_SANITIZERS MATCHES thread)
  return()
endif()

# Builds the tests of ../<directory> and the whole library as one module, and registers it for each further argument,
# a rank count, both with the waiting policy for spare cores and with that for an oversubscribed host.
function(libra_add_rank_thread_test directory thread_level)
  set(module ${directory}_rank_module)
  file(GLOB sources CONFIGURE_DEPENDS ../${directory}/*.cpp)
  add_library(${module} MODULE ${sources} ../support/main.cpp ../support/mpi_test.cpp $<TARGET_OBJECTS:mpi_abi>)
  add_dependencies(${module} mpi_abi)
  target_include_directories(${module} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${module} PRIVATE THREAD_LEVEL=${thread_level})
  set_target_properties(${module} PROPERTIES CXX_VISIBILITY_PRESET default LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${module} PRIVATE $<TARGET_PROPERTY:mpi_abi,LINK_LIBRARIES> GTest::gmock)
  target_link_options(${module} PRIVATE LINKER:--wrap=mmap,--wrap=munmap,--wrap=getenv,--wrap=setenv
                                        LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
  foreach(rank_count IN LISTS ARGN)
    foreach(policy spare oversubscribed)
      set(test ${directory}_rank_threads_${rank_count}_${policy})
      libra_add_isolated_test(${test} $<TARGET_FILE:run_rank_threads> ${rank_count} ${policy} $<TARGET_FILE:${module}>)
      set_tests_properties(${test} PROPERTIES TIMEOUT 600 LABELS mpi)
    endforeach()
  endforeach()
endfunction()

libra_add_rank_thread_test(point_to_point MPI_THREAD_SINGLE 3)
libra_add_rank_thread_test(collective MPI_THREAD_SINGLE 5)
# The other communicators take the same paths through shared memory, and would triple the time.
set_tests_properties(collective_rank_threads_5_spare collective_rank_threads_5_oversubscribed
                     PROPERTIES ENVIRONMENT GTEST_FILTER=-*/Self*:*/Intercommunicator*:*/Shuffled*)
libra_add_rank_thread_test(communicator MPI_THREAD_SINGLE 5)
libra_add_rank_thread_test(threads MPI_THREAD_MULTIPLE 2)
