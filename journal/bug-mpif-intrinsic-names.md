# mpif.h did not compile beside a variable named dim, abs or kind

Found by a model reviewer: `mpif_breaks_variable_named_dim`. `dim` and `abs` were a regression since 24d291d, `kind` since f333647.

**Cause.** The checks of the kinds called those intrinsics in the scope of the program.

**Fix.** The checks are in an interface body, which has its own scope, and in mixed case against macros. No run-time cost.

**Test.** `test_include_file_allows_variables_with_the_names_of_intrinsics`, `test_preprocessed_include_file_is_independent_of_macros`.
