libra_add_module(image libra_base ${CMAKE_DL_LIBS})

# unsupported.cpp replaces them.
if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  file(GLOB x86_sources capture/*.cpp restore/*.cpp)
  set_source_files_properties(${x86_sources} PROPERTIES HEADER_FILE_ONLY ON)
endif()
