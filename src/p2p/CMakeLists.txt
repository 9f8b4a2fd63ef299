libra_add_module(p2p libra_datatype libra_transport)
# A wide load of fields that were just stored one by one defeats store forwarding (journal/transport.md).
target_compile_options(libra_p2p PRIVATE -fno-tree-slp-vectorize)
