# Writes share/man/man1/<name>.1 from docs/<source>.md. The remaining arguments are further names of the command.
function(libra_add_manual_page name source summary)
  set(directory ${PROJECT_BINARY_DIR}/share/man/man1)
  set(inputs ${PROJECT_SOURCE_DIR}/tools/write_manual_page.py ${PROJECT_SOURCE_DIR}/docs/${source}.md)
  file(MAKE_DIRECTORY ${directory})
  add_custom_command(OUTPUT ${directory}/${name}.1 DEPENDS ${inputs} VERBATIM
                     COMMAND ${LIBRA_GENERATOR_PYTHON} ${inputs} ${directory}/${name}.1 ${summary} ${PROJECT_VERSION})
  add_custom_target(${name}_manual_page ALL DEPENDS ${directory}/${name}.1)
  foreach(alias IN LISTS ARGN)
    file(CREATE_LINK ${name}.1 ${directory}/${alias}.1 SYMBOLIC)
  endforeach()
endfunction()

libra_add_manual_page(mpiexec mpiexec "run an MPI job" mpirun)
libra_add_manual_page(libra libra "inspect and control MPI jobs and their checkpoints")
libra_add_manual_page(mpicc compiler-wrappers "compile and link MPI programs" mpicxx mpic++ mpifort mpif77 mpif90)
