libra_add_test(base_test libra_base)
