libra_add_module(deadlock libra_base)
