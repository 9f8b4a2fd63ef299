# A strided ASSOCIATE name transferred other elements under -fno-automatic

Found by a model tester (`static-associate-name-passes-wrong-elements`). `MPI_Bcast` of `row => field(2, :)` overwrote three other elements, with status 0.

**Cause.** Under `-fno-automatic`, `-fmax-stack-var-size=0` or `SAVE`, the name's descriptor is `static` in the dump, and `inspect_calls.awk` took only automatic ones for aliases.

**Fix.** It accepts both. A static pointer or allocatable array has an initializer, so it still does not match.

**Test.** `test_blocking_call_transfers_an_associate_name_with_a_static_descriptor`; both cases fail without the fix.
