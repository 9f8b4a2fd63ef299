libra_add_mpi_test(communicator_mpi_test LAYOUTS 1 2 5 12x3 11x4)
