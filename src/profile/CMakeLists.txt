libra_add_module(profile libra_base)
