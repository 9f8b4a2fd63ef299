# A PBS allocation and an interface list were ignored in silence

**Found by** the project's records (K66) and a model tester. All ranks ran on one host, or on another network than the command named.

**Fix.** Libra supports neither, and `mpiexec` now says so. It stays silent for an allocation of its own host with a rank count. An error would refuse commands that work today.

**Test.** `tests/integration/test_ignored_settings.py` fails without the fix. **Case.** `known_k66_site_settings_ignored`.
