# The MPI library uses only the file formats, and must not load ISA-L into a program.
libra_add_module(storage libra_base $<$<NOT:$<STREQUAL:$<TARGET_PROPERTY:TYPE>,SHARED_LIBRARY>>:external::isal>)
