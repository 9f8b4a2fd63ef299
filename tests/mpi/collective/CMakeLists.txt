libra_add_mpi_test(mpi_collective_test LAYOUTS 2 7 19 11x3 18x10)
