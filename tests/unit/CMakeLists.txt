libra_add_subdirectories(.)
