libra_add_module(datatype libra_base)

# GCC's default cost model at -O2 does not vectorise a loop that needs a scalar remainder.
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  set_source_files_properties(reduction_kernel.cpp PROPERTIES COMPILE_OPTIONS -O3)
endif()
