# Meson dropped -B, and CMake gave Fortran options to C files

Both were found by a model tester, and all releases have them.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `meson-drops-interface-selection` | A strided `ASSOCIATE` name and a promoted `REAL` gave wrong data, with status 0 | Meson keeps only words with `-I`, `-D`, `-f` or `-W`, and the first other word after a separate `-I` | For Meson, `mpifort` prints `-I -I` before `-B`, and `f951.sh` drops the pair |
| `cmake-passes-fortran-options-to-c-sources` | clang, or gcc with `-Werror`, rejected `-fallow-argument-mismatch` | FindMPI applies the options to every language of a target | For CMake, `mpifort` prints only `-B`, and `f951.sh` adds the Fortran options |

Meson moves each `-I` to the front and drops repeated directories, so a single `-I` would take another option as its value. It never drops a separate `-I`.
The find's script passes with Meson 1.0.1 and 1.12.0. If a later Meson changes its filter, `FC=mpifort` still works.

Tests: `test_options_that_meson_keeps_select_the_interfaces`, with a stand-in for the filter, and `test_cmake_keeps_all_compile_options`, which now has a C file and reads the
options from the object instead of `build.ninja`. Both fail without the fixes. CMake with a space in the prefix has no `-B`, and still gives the options to C files.

A model tester found a regression: Meson's `pkgconfig.generate` does drop the second `-I`, and the first then took `-B` or another dependency's directory.
A spare `-IPREFIX/include/libra` now follows the pair and becomes the value in that case, and `f951.sh` restores a directory that a lone `-I` has taken.
The find's script passes, also with 8 orders of the dependencies, and the `drops_duplicates` case of the first test fails without the fix.

**Open.** A target that has the dependency twice loses the second spare word. The lone `-I` then took `-fdiagnostics-color`, with a warning. No word but `-I` itself both passes Meson's filter
and is moved to the front without deduplication. The test is in `tests/known_issues`.
