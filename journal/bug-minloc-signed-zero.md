# MINLOC and MAXLOC paired a signed zero with another rank's index

**Found by.** A model tester of outcomes.

**Symptom.** (+0, 0) and (-0, 1) gave (-0, 0).

**Cause.** The value ordered the zeros, and the index did not.

**Fix.** `is_selected` compares the signs of equal values.

**Tests.** `OperandTest.LocationOfASignedZeroIsThatOfItsOwner`.

**Cases.** `messages/minloc_of_signed_zeros_returns_wrong_index`.

**Cost.** A comparison per element. It was not timed.
