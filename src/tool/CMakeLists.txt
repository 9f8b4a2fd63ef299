libra_add_module(tool libra_transport libra_storage libra_transport)

add_executable(libra main.cpp)
target_link_libraries(libra PRIVATE libra_tool)
target_compile_definitions(libra PRIVATE LIBRA_VERSION="${PROJECT_VERSION}")
set_target_properties(libra PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
