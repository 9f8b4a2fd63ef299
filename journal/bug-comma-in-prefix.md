# A comma in the installation prefix breaks pkg-config and CMake (open)

**Found by** a model tester, for whom `mpifort` worked there.

**Cause.** The compiler splits `-Wl,-rpath,PATH` at each comma.

**Fix to try.** `-Xlinker`, if the build systems keep its repetition. It was not tried.

**Test.** Expected to fail: `test_pkg_config_links_a_program_under_a_prefix_with_a_comma`.
