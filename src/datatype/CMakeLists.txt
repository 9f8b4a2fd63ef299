libra_add_module(datatype libra_base)
