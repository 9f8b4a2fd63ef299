# An overflowing count times extent crashed

**Found by.** A model tester of messages.

**Symptom.** Five elements with an extent of 2^62 gave SIGSEGV.

**Cause.** Only count times size was checked.

**Fix.** The displacement of the last element is checked too, and gives `MPI_ERR_COUNT`.

**Tests.** `LimitTest.CountTimesExtentMustNotOverflow`.

**Cases.** `messages/count_times_extent_overflow_is_accepted`.

**Cost.** A multiplication per argument with a derived datatype. It was not timed.
