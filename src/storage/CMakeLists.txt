libra_add_module(storage libra_base)
