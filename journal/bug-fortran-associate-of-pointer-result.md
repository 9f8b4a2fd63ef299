# The ASSOCIATE name of a pointer result passed wrong elements

Found by a model tester (`associate-of-pointer-function-passes-wrong-elements`). With gfortran 12, `associate(row => get_row(2))` and a blocking call on `row`
transferred adjacent elements. 4c0c8a6 has it too. So did a name that an allocatable array of an inner `BLOCK` had shadowed, with gfortran 12 and 14.

**Cause.** `inspect_calls.awk` exempted a copy of a temporary descriptor as contiguous, but gfortran 12 returns a pointer in one. The allocatable array's initialization cleared the mark of the outer name.

**Fix.** A temporary descriptor that starts without data and is never freed is a pointer result. The results of intrinsics and allocatable functions keep passing addresses, since gfortran 14 may leave their span undefined.
A declaration that shadows a marked name keeps the mark until the end of the procedure.

**Tried.** Restoring the mark at the closing brace: gfortran puts the statements after a `BLOCK` inside its braces.

**Tests.** All 6 cases of `test_blocking_call_transfers_an_indirect_or_shadowed_associate_name` fail without the fix with gfortran 12.2, and 2 with 14.4.
`test_associate_name_of_a_temporary_needs_no_descriptor` covers the opposite mistake.

**Cost.** A file also passes descriptors if its buffer is such an inner array.
