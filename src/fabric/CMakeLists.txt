libra_add_module(fabric libra_network ${CMAKE_DL_LIBS})
