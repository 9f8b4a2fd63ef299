add_library(disk_faults MODULE disk_faults.c)
target_compile_definitions(disk_faults PRIVATE _GNU_SOURCE)
# It is preloaded into shells and other programs that have no sanitizer runtime.
target_compile_options(disk_faults PRIVATE -fno-sanitize=all)
target_link_options(disk_faults PRIVATE -fno-sanitize=all)
set_target_properties(disk_faults PROPERTIES C_VISIBILITY_PRESET default PREFIX ""
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
