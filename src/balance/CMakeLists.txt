libra_add_module(balance libra_base Threads::Threads)
