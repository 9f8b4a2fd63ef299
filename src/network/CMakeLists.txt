libra_add_module(network libra_base external::sodium)
