# Writes build/bin/<name>. The environment variable `variable` and the option `option`=COMPILER override `compiler`.
# The remaining arguments are options for compiling.
function(libra_add_compiler_wrapper name compiler variable option libraries)
  list(JOIN ARGN " " compile_options)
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

if(LIBRA_HAS_FORTRAN)
  get_filename_component(fortran_compiler ${CMAKE_Fortran_COMPILER} NAME)
  string(REGEX REPLACE "^f95$" gfortran fortran_compiler ${fortran_compiler})
  libra_add_compiler_wrapper(mpifort ${fortran_compiler} LIBRA_FC -fc
                             "${LIBRA_FORTRAN_LINK_OPTIONS} -lmpi_fortran -lmpi_abi" ${LIBRA_FORTRAN_COMPILE_OPTIONS})
  set(directory ${PROJECT_BINARY_DIR}/${LIBRA_GFORTRAN_DIRECTORY})
  configure_file(f951.sh ${directory}/f951 @ONLY)
  foreach(script inspect_calls.awk inspect_promoted_calls.awk inspect_retention.awk inspect_selectors.awk retention.sh)
    configure_file(${script} ${directory}/${script} COPYONLY)
  endforeach()
  foreach(alias mpif77 mpif90)
    file(CREATE_LINK mpifort ${PROJECT_BINARY_DIR}/bin/${alias} SYMBOLIC)
  endforeach()
endif()
