# Ranks loaded another MPI library and ran as one-rank jobs

**Found by** a model tester of the clients, at 24d291d.

| Case | Cause | Fix |
|---|---|---|
| `abi_binary_with_soname_0_runs_as_one_rank_jobs` | The directory in `LD_LIBRARY_PATH` has only `libmpi_abi.so.1` | Any other soname takes the audit library, which maps `.so.0` and fails for the rest |
| `dlopen_of_unversioned_libmpi_runs_as_one_rank_jobs` | The refused prefixes ended in a dot | They do not |
| `colon_in_install_path_runs_as_one_rank_jobs` | The loader splits its lists at colons | A clear error; the loader has no escape for a colon |

**Tests.** `tests/integration/test_rank_identity.py`.

**Cost.** A binary for a draft of the ABI that also has the soname `.so.0` cannot be told from one of MPICH 5.0.0.
