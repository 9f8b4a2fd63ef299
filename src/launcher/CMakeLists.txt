libra_add_module(launcher libra_agent)
target_compile_definitions(libra_launcher PUBLIC LIBRA_VERSION="${PROJECT_VERSION}")

add_executable(mpiexec main.cpp)
target_link_libraries(mpiexec PRIVATE libra_launcher)
add_dependencies(mpiexec libra_file_journal_preload libra_loader_audit)
# The copy that a checkpoint stores has its library beside it.
set_target_properties(mpiexec PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin BUILD_RPATH $ORIGIN)
add_custom_command(TARGET mpiexec POST_BUILD COMMAND ${CMAKE_COMMAND} -E create_symlink mpiexec ${PROJECT_BINARY_DIR}/bin/mpirun)
