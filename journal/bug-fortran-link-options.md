# Link options broke MPI's Fortran constants and the flush of units

Found at 24d291d by model testers. Tests: `tests/integration/test_fortran_build_options.py`.

| Case | Cause | Fix |
|---|---|---|
| `fortran/known_k67_whole_program_breaks_in_place` (K67) | `-fwhole-program` makes the common block local. The guard saw no imports, since the hash table of an executable without exports counts none | Count them in `.dynsym`; `mpifort` appends `-fno-whole-program` |
| `fortran/lto_build_rejects_zeroed_static_buffer` | The linker drops the unused block, which looked like a hidden and stripped one | Only a stripped object is suspect, and `mpifort` links with `-u mpi_special_arguments_` |
| K32 | A hidden and stripped block cannot be found | That `-u` makes GNU ld keep a local dynamic symbol for it |
| `fortran/mcmodel_large_fails_to_link` | Large-model code addresses a common block as a local object | `mpifort` adds `-fPIC` |
| `saves/static_libgfortran_without_mpifort_saves_without_records` | Only `mpifort` referenced the functions that flush units | `-showme:link` and `libra-fortran.pc` do too |

The `-u` is not in the options for build systems: with `-fwhole-program` there, it could hide a private copy from the guard.
An ELF note has since replaced it (`bug-fortran-private-mpi-dependency.md`).
