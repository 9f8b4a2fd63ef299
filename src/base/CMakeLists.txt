libra_add_module(base Threads::Threads)
