# A comma in the installation prefix broke pkg-config, and breaks CMake

**Found by** a model tester, for whom `mpifort` worked there. The pkg-config file of 4c0c8a6 has the same option.

**Cause.** The compiler splits `-Wl,-rpath,PATH` at each comma.

**Fix.** Under such a prefix, the installation rewrites the option in `libra.pc` as `-Xlinker -rpath=PATH`. Other prefixes are unchanged, and so is a tree that is moved to such a path later.

**Test.** `test_pkg_config_links_a_program_under_a_prefix_with_a_comma`, which was an expected failure before.

**Open.** CMake writes its own `-Wl,-rpath,PATH` for each library: `test_cmake_links_a_program_under_a_prefix_with_a_comma`.
