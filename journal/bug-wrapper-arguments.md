# The compiler wrappers misread two kinds of argument

Found at 24d291d by model testers. Tests: the last three of `tests/integration/test_fortran_build_options.py`.

- `launch/comma_in_install_path_breaks_wrappers`: the compiler splits `-Wl,-rpath,DIR` at commas. For such a path the wrappers now use `-Xlinker`.
  `libra.pc` keeps `-Wl`, because it does not know its path.
- `launch/xlinker_export_option_drops_libraries`: the value in `-Xlinker -E` was taken for the compiler's `-E`. Values are now skipped, and the last `-std` selects `mpif.h`.
