# Every process of a rank has the hooks, which need only the C library. A wrapper loads the rest at its first save.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT LIBRA_SANITIZERS)
  target_sources(libra_file_journal_preload PRIVATE mutex_hooks.cpp process_id_hooks.cpp request_handler.cpp)
  add_library(libra_wrapper_image MODULE wrapper_service.cpp)
  target_link_libraries(libra_wrapper_image PRIVATE libra_image)
  target_link_options(libra_wrapper_image PRIVATE LINKER:--no-undefined LINKER:-z,now LINKER:--exclude-libs,ALL)
  set_target_properties(libra_wrapper_image PROPERTIES PREFIX "")
  add_dependencies(mpiexec libra_wrapper_image)
endif()
