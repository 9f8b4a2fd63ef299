libra_add_module(agent libra_affinity libra_balance libra_deadlock libra_file_journal libra_image libra_membership libra_process libra_progress libra_storage libra_transport Threads::Threads)
target_compile_definitions(libra_agent PRIVATE LIBRA_RELATIVE_LIBRARY_DIR="../lib" LIBRA_VERSION="${PROJECT_VERSION}")
