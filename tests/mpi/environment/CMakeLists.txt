libra_add_mpi_test(environment_test LAYOUTS 1 2x2)
