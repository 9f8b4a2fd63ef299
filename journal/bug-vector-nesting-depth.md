# Vectors nested only 2,048 levels deep

**Found by.** A model tester of messages.

**Symptom.** The 2,049th `MPI_Type_vector` failed.

**Cause.** Both of a vector's loops counted as levels.

**Fix.** Only loops of several iterations count, and at least one level per constructor.

**Tests.** `LimitTest.VectorCountsAsOneLevel`.

**Cases.** `messages/nested_vectors_stop_at_2048_levels`.

**Cost.** None.
