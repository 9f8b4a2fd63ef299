if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_C_FLAGS_RELEASE "-O2")
set(CMAKE_CXX_FLAGS_RELEASE "-O2")
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

# Relative run paths keep the build tree usable after a copy to another host or path.
set(CMAKE_BUILD_RPATH_USE_ORIGIN ON)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

# Fused multiply-add would make floating-point results depend on the processor.
add_compile_options(-Wall -Wextra $<$<COMPILE_LANGUAGE:C,CXX>:-Wno-missing-field-initializers> -ffp-contract=off)

if(LIBRA_SANITIZERS)
  add_compile_options(-fsanitize=${LIBRA_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer -g1)
  # The instrumentation causes false reports of this kind in std::optional and std::function.
  add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-maybe-uninitialized>)
  add_link_options(-fsanitize=${LIBRA_SANITIZERS})
endif()

# Under -march=native or a compiler that defaults to AVX, any MPI call could return with the upper halves of the YMM
# registers in use. Only the functions behind src/base/avx_call.h may use them.
include(CheckCXXSymbolExists)
unset(LIBRA_DEFAULTS_TO_AVX CACHE)
check_cxx_symbol_exists(__AVX__ "" LIBRA_DEFAULTS_TO_AVX)
if(LIBRA_DEFAULTS_TO_AVX)
  add_compile_options($<$<COMPILE_LANGUAGE:C,CXX>:-mno-avx>)
endif()

# A directory that replaces the compile options keeps these flags.
check_cxx_symbol_exists(MADV_POPULATE_READ sys/mman.h LIBRA_HAS_RECENT_GLIBC)
if(NOT LIBRA_HAS_RECENT_GLIBC)
  string(APPEND CMAKE_CXX_FLAGS " -include \"${PROJECT_SOURCE_DIR}/src/base/old_glibc.h\"")
  link_libraries(${CMAKE_DL_LIBS})
endif()
