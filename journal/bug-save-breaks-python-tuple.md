# A save raised SystemError in another Python thread

**Found by** a model tester, as a regression of 63bdf1d. Case: `save_raises_system_error_in_python_thread`.

**Cause.** Bytecode iterated over `gc.get_objects()`, so another thread could run while that list held its incomplete tuple. `_PyTuple_Resize` requires a single reference.

**Fix.** C code filters and releases the list, without releasing the interpreter's lock.

**Test.** `test_a_save_does_not_break_the_tuple_of_another_python_thread` fails without the fix. No cost.
