# Buffered C++ data was lost, filled a hole or failed the save

**Found by** model testers in 63bdf1d. Case: `pending_cpp_write_fails_save_or_fills_hole`.

| Trigger | Cause | Fix |
|---|---|---|
| With threads, three streams on one file: data lost without a warning | One copy was kept for each file, and the third stream cancelled the warning of the second | All are stored. One buffer that is left out gives the warning |
| `printf` and an unsynchronized `cout` on one file: the same | Only C streams without a buffer were taken for those of C++ | The buffers of the standard streams are examined directly |
| With threads, a write past the end: the gap was stored as data | No hole was added | It is added |
| With threads, `link` and `unlink` of the open file: the save failed | The copy was kept by the descriptor's path | It is kept by inode |

**Tests.** The cases `three_streams`, `three_appending_streams`, `unsynchronized_cout` and `unlinked_name` of `test_a_cpp_buffer_is_saved_at_its_offset`, and
`test_a_pending_write_past_the_end_leaves_a_hole`. All fail without the fix, with two threads.

**Cost.** Up to one more `lstat` for each file, in a save that copies a buffer.
