libra_add_mpi_test(threads_test THREAD_MULTIPLE LAYOUTS 1 2 3x2 3x2_direct 3x2_fabric)
