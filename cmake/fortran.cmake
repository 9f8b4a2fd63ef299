# Enables Fortran if gfortran 12 or later is available, and sets LIBRA_HAS_FORTRAN.
option(LIBRA_BUILD_FORTRAN "Build the Fortran modules and mpifort if a compiler is available" ON)
set(LIBRA_HAS_FORTRAN OFF)
# Below the prefix. It has the script that gfortran runs for each source file.
set(LIBRA_GFORTRAN_DIRECTORY lib/libra-gfortran)
if(NOT LIBRA_BUILD_FORTRAN)
  return()
endif()

include(CheckLanguage)
check_language(Fortran)
if(CMAKE_Fortran_COMPILER)
  enable_language(Fortran)
  set(CMAKE_Fortran_FLAGS_RELEASE "-O2")
endif()
if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU AND CMAKE_Fortran_COMPILER_VERSION VERSION_GREATER_EQUAL 12)
  set(LIBRA_HAS_FORTRAN ON)
  # Through mpif.h a program passes buffers of different types to one procedure, which gfortran rejects by default.
  set(LIBRA_FORTRAN_COMPILE_OPTIONS -fallow-argument-mismatch)
  # Saves and aborts flush units through these functions, which -static-libgfortran omits unless they are referenced.
  set(flush_functions flush_i4 st_inquire st_flush fnum_i4 ftell_i8_sub fseek_sub)
  list(TRANSFORM flush_functions PREPEND -Wl,-u,_gfortran_)
  list(JOIN flush_functions " " LIBRA_FORTRAN_LINK_OPTIONS)
  # --as-needed ignores -u, and would leave them undefined in a shared library that makes no other use of libgfortran.
  string(APPEND LIBRA_FORTRAN_LINK_OPTIONS " -Wl,--no-as-needed")
  # The library must find a hidden copy of the common block of MPI_IN_PLACE.
  string(APPEND LIBRA_FORTRAN_LINK_OPTIONS " -Wl,-u,mpix_block_pointer_")
  # A save must notice that gfortran has moved a registered array.
  string(APPEND LIBRA_FORTRAN_LINK_OPTIONS " -Wl,--wrap=free -Wl,-u,__wrap_free -Wl,--wrap=realloc -Wl,-u,__wrap_realloc")
  # A request must not outlive the copy of an array section.
  set(unpack _gfortran_internal_unpack)
  string(APPEND LIBRA_FORTRAN_LINK_OPTIONS " -Wl,--wrap=${unpack} -Wl,-u,__wrap_${unpack}")
else()
  message(STATUS "Found no gfortran 12 or later: building without the Fortran modules and mpifort")
  # A later configuration searches again.
  if(NOT CMAKE_Fortran_COMPILER)
    unset(CMAKE_Fortran_COMPILER CACHE)
  endif()
endif()
