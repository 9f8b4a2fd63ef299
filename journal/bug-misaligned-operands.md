# A user-defined operation got misaligned operands

**Found by.** A model tester of outcomes.

**Symptom.** An operation on a 32-byte vector type crashed.

**Cause.** Scratch memory was aligned to 16 bytes.

**Fix.** Operands that are not aligned to the largest power of two, up to 64, that divides the extent are copied to aligned
scratch memory.

**Tests.** `OperandTest.UserOperationGetsAlignedOperands`.

**Cases.** `messages/user_operation_gets_misaligned_operands_and_crashes`.

**Cost.** Three copies for such operands. It was not timed.
