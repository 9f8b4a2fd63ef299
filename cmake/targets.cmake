# Adds every directory directly below `parent` that has a CMakeLists.txt.
function(libra_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the sources of the current directory, except main.cpp, as the static library libra_<name>.
# The remaining arguments are its dependencies.
function(libra_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(libra_${name} STATIC ${sources})
  target_include_directories(libra_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_BINARY_DIR}/include)
  target_link_libraries(libra_${name} PUBLIC ${ARGN})
endfunction()

# Registers the command in the remaining arguments with CTest. It runs in a session of its own, so a rank that yields
# does not lose its core to another test.
function(libra_add_isolated_test name)
  add_test(NAME ${name} COMMAND ${PROJECT_SOURCE_DIR}/tools/run_isolated.sh ${ARGN})
endfunction()

# Builds the sources of the current directory as one GoogleTest program and registers it with CTest.
# The remaining arguments are its dependencies.
function(libra_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE GTest::gmock_main ${ARGN})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  libra_add_isolated_test(${name} $<TARGET_FILE:${name}>)
endfunction()
