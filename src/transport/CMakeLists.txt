libra_add_module(transport libra_fabric libra_file_journal libra_image libra_network)
target_compile_definitions(libra_transport PRIVATE LIBRA_RELATIVE_BINARY_DIR="../bin")
