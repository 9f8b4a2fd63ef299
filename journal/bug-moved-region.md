# A registered region that the program has swapped is saved with the wrong step (open)

**Found** in the project's records (K15), and reproduced by a model tester at 24d291d.

**Symptom.** A model registers one of two arrays and swaps their pointers in each step. A save at an odd step holds the previous step.

**Why no fix is possible.** `MPIX_Checkpoint_register` gets an address. Both arrays stay mapped and both change, so the calls and the memory are the same as those of a correct program that means the first array.
Only a new call that takes the pointer's address could differ. The manual requires registering the name again.

**Test.** Expected to fail: `tests/known_issues/test_saves.py::test_a_save_follows_a_swapped_pointer`.

**Case.** `known_k15_pointer_swap_saves_previous_step` still fails.
