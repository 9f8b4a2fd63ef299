# The MPI library uses only the file formats, and must not load ISA-L into a program.
libra_add_module(storage libra_base $<$<NOT:$<STREQUAL:$<TARGET_PROPERTY:TYPE>,SHARED_LIBRARY>>:external::isal>)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(page_hash_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
