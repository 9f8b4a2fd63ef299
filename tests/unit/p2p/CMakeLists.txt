libra_add_test(p2p_test libra_p2p)
