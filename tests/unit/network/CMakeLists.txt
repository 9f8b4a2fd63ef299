libra_add_test(network_test libra_network external::rapidcheck)
