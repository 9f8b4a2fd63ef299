libra_add_test(network_test libra_network external::rapidcheck)
target_link_options(network_test PRIVATE LINKER:--wrap=getsockopt)  # for socket_query_test.cpp

# Some tests need CAP_NET_ADMIN, which any user has in a private network namespace.
set(cut_test LinkFaultTest.LinkAndMeshRecoverFromAnEightSecondCutBeforeTcpDoes)
set(timeout_tests LongRetransmissionTimeoutTest.*)
set(namespace_command ${CMAKE_CURRENT_SOURCE_DIR}/run_in_network_namespace.sh $<TARGET_FILE:network_test>)
set_tests_properties(network_test PROPERTIES ENVIRONMENT GTEST_FILTER=-${cut_test}:${timeout_tests})
add_test(NAME network_cut_test COMMAND ${namespace_command} --gtest_filter=${cut_test})
add_test(NAME network_timeout_test COMMAND env RTO_MIN=20s ${namespace_command} --gtest_filter=${timeout_tests})
set_tests_properties(network_cut_test network_timeout_test PROPERTIES SKIP_REGULAR_EXPRESSION "SKIPPED"
                                                                      FAIL_REGULAR_EXPRESSION "Running 0 tests")
