# Links the unchanged objects of the model with the PMPI wrappers in `source`.
function(libra_add_interposed_model name source)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE coastal_application)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
endfunction()

libra_add_interposed_model(corrupted_coastal_model corrupt_receives.cpp)
libra_add_interposed_model(crashing_coastal_model crash_rank.cpp)
