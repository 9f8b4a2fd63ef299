# A registered region that the program has swapped is saved with the wrong step (open)

**Found** in the project's records (K15), and reproduced by a model tester at 24d291d.

**Symptom.** A model registers one of two arrays and swaps their pointers in each step. A save at an odd step holds the previous step.

**No fix is possible.** `MPIX_Checkpoint_register` gets an address. Take two programs that register `current` and swap it with `next` in each step. The first means the latest field.
The second means the first array, for example because it copies its restart data there before a save, or restores the parity from the step. Both can have the same calls and the same memory
at the save, pointers included. Following the pointer that held the address, or refusing the save when that pointer changes, breaks the second. The pointer may also exist only in a register.
Only a new call that takes the pointer's address could differ. The manual requires registering the name again.

**Test.** Expected to fail: `tests/known_issues/test_saves.py::test_a_save_follows_a_swapped_pointer`.

**Case.** `known_k15_pointer_swap_saves_previous_step` still fails.
