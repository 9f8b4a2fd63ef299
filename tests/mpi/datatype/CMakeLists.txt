libra_add_mpi_test(datatype_api_test LAYOUTS 1 3 2x2)
