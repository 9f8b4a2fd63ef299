# Writes build/bin/<name>. The environment variable `variable` and the option `option`=COMPILER override `compiler`.
function(libra_add_compiler_wrapper name compiler variable option libraries)
  set(extra_options "")
  if(LIBRA_SANITIZERS)
    set(extra_options -fsanitize=${LIBRA_SANITIZERS})
  endif()
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/compiler_wrapper.sh.in ${PROJECT_BINARY_DIR}/bin/${name} @ONLY
                 FILE_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
endfunction()

# Compiler names instead of paths keep the wrappers usable on another host.
libra_add_compiler_wrapper(mpicc cc LIBRA_CC -cc -lmpi_abi)
libra_add_compiler_wrapper(mpicxx c++ LIBRA_CXX -cxx -lmpi_abi)
file(CREATE_LINK mpicxx ${PROJECT_BINARY_DIR}/bin/mpic++ SYMBOLIC)
