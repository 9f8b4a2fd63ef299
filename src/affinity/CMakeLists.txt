libra_add_module(affinity libra_base ${CMAKE_DL_LIBS})
target_include_directories(libra_affinity SYSTEM PRIVATE ${LIBRA_HWLOC_INCLUDE_DIR})
