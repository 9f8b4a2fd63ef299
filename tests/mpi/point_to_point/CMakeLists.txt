libra_add_mpi_test(point_to_point_test LAYOUTS 1 2 5x3 5x3_direct 3x3_fabric)
