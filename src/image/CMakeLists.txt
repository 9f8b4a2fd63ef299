libra_add_module(image libra_base)
