libra_add_mpi_test(window_test LAYOUTS 1 3 6x3 4x2_direct)
