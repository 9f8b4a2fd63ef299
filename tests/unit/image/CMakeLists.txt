libra_add_test(image_test libra_image libra_process)

# The program that the tests save and restore. It is also their restorer.
file(GLOB subject_sources CONFIGURE_DEPENDS subject/*.cpp)
add_executable(image_subject ${subject_sources})
target_link_libraries(image_subject PRIVATE libra_image ${CMAKE_DL_LIBS})
target_include_directories(image_subject PRIVATE ${PROJECT_SOURCE_DIR}/tests)
set_target_properties(image_subject PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
add_dependencies(image_test image_subject)
