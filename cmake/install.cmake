# The build tree is relocatable and already has the installed layout, so installing copies it.
set(executable_permissions OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)

install(DIRECTORY ${PROJECT_BINARY_DIR}/bin/ DESTINATION bin FILE_PERMISSIONS ${executable_permissions})
install(DIRECTORY ${PROJECT_BINARY_DIR}/include/ DESTINATION include)
install(DIRECTORY ${PROJECT_BINARY_DIR}/lib/ DESTINATION lib
        FILES_MATCHING PATTERN "libmpi_*" PATTERN "libra_*.so" PATTERN "libisal.*" PATTERN "*.pc")
# The compiler splits the value of -Wl at commas. Other prefixes keep that form, which more build systems understand.
install(CODE [[
  if(CMAKE_INSTALL_PREFIX MATCHES ",")
    set(path "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/lib/pkgconfig/libra.pc")
    file(READ "${path}" text)
    string(REPLACE "-Wl,-rpath," "-Xlinker -rpath=" text "${text}")
    file(WRITE "${path}" "${text}")
  endif()
]])
if(LIBRA_HAS_FORTRAN)
  install(DIRECTORY ${PROJECT_BINARY_DIR}/${LIBRA_GFORTRAN_DIRECTORY} DESTINATION lib
          PATTERN f951 PERMISSIONS ${executable_permissions})
endif()
install(DIRECTORY ${PROJECT_BINARY_DIR}/share/man DESTINATION share)
install(PROGRAMS examples/slurm/forecast.sbatch DESTINATION share/libra)
install(DIRECTORY docs/ DESTINATION share/doc/libra)
install(FILES LICENSE DESTINATION share/doc/libra)

# Writes libra.pc and libra-fortran.pc. `prefix` is the text of their variable of that name.
function(libra_write_pkgconfig_files directory prefix)
  if(LIBRA_SANITIZERS)
    set(extra_options -fsanitize=${LIBRA_SANITIZERS})
  endif()
  configure_file(cmake/libra.pc.in ${directory}/libra.pc @ONLY NO_SOURCE_PERMISSIONS)
  if(LIBRA_HAS_FORTRAN)
    configure_file(cmake/libra-fortran.pc.in ${directory}/libra-fortran.pc @ONLY NO_SOURCE_PERMISSIONS)
  endif()
endfunction()

libra_write_pkgconfig_files(${PROJECT_BINARY_DIR}/lib/pkgconfig "\${pcfiledir}/../..")
