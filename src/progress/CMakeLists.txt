libra_add_module(progress libra_base)
