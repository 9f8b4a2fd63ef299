# This library is preloaded into every process of a rank, such as a shell, so it depends on the C library alone.
set_directory_properties(PROPERTIES LINK_OPTIONS ""
                                    COMPILE_OPTIONS "-Wall;-Wextra;-Wno-missing-field-initializers")
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(libra_file_journal_preload MODULE ${sources} ../file_journal/path_filter.cpp ../file_journal/record.cpp)
target_include_directories(libra_file_journal_preload PRIVATE ..)
target_compile_options(libra_file_journal_preload PRIVATE -fno-exceptions -fno-rtti
                                                          -U_FORTIFY_SOURCE -U_GLIBCXX_ASSERTIONS
                                                          $<$<BOOL:${LIBRA_DEFAULTS_TO_AVX}>:-mno-avx>)
target_link_options(libra_file_journal_preload PRIVATE LINKER:--no-undefined LINKER:--as-needed LINKER:-z,now)
target_link_libraries(libra_file_journal_preload PRIVATE Threads::Threads ${CMAKE_DL_LIBS})
set_target_properties(libra_file_journal_preload PROPERTIES PREFIX "" OUTPUT_NAME libra_file_journal LINKER_LANGUAGE C)
