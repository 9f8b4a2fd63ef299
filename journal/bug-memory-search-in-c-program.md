# A C program with an unused stream had its memory searched

**Found by** a model tester, as a regression of 63bdf1d: each save took 2 s with 3 GiB. Case: `each_save_scans_memory_for_unused_c_stream`.

**Cause.** A C stream without a buffer looks like that of a C++ file buffer, so each new one started the search for that object.

**Fix.** The search is skipped if no other loaded object names libstdc++ or contains the type name of a static copy. Above 64 MiB of objects that test gives up, and the search runs.

**Test.** `test_a_c_program_with_an_unused_stream_is_not_searched` counts the bytes that the rank reads, and fails without the fix.

**Cost.** A program that uses libstdc++ still pays for the search, as the manual says: its unused C streams cannot be told from those of file buffers in another way.
