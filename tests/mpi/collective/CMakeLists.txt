libra_add_mpi_test(mpi_collective_test LAYOUTS 2 7 17 11x3 12x10 11x11_direct 5x3_fabric)
