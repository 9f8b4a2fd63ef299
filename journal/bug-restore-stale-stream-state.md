# Streams and units kept their offsets and input buffers across a restore

**Found by** a model tester of saves, at 24d291d.

**Symptom.** A read after a restore returned data from after the save. A log got NUL bytes where the rolled-back records had been.

**Cause.** The restore rewrote the file in place, but flushed only streams with pending output and moved no offset.

**Fix.** `OpenFiles::prepare_restore` discards input buffers, and `finish_restore` moves a writer that was at the end, or is now beyond it, to the restored end. Fortran
units move through `FSEEK`, because an `lseek` behind libgfortran would leave wrong offsets for the record markers of unformatted files. The offset of another process cannot
be moved, so that is an error. 
A model tester of this fix found two forms that it missed. A read-write descriptor at offset 0 of an empty file was left alone, in case it was about to read; but that is every `status='replace'` unit, and its next
write destroyed the restored records (`restore_leaves_read_write_unit_at_offset_0`). libgfortran also keeps a stream's position and the file's size, which `FSEEK` does not set
(`restore_leaves_stale_stream_position_of_unit`); `ENDFILE` and an empty `WRITE(POS=)` now do. A third tester found that these statements added an empty record (`restore_appends_blank_line_to_formatted_unit`); the `WRITE` is now marked as failed before it can end its record,
and `ENDFILE` runs twice (`test_a_unit_that_is_closed_after_a_restore_adds_nothing`).

A fourth model tester found three more at 4c0c8a6; each test fails without its fix.
- `ENDFILE` changed the restored modification time, which is now set again (`test_the_file_of_a_moved_unit_keeps_its_restored_modification_time`).
- The `WRITE` first had the format `($)`, an extension that ends a program built with `-std=f2018 -pedantic` (`test_a_restore_moves_a_stream_unit_of_a_program_that_forbids_extensions`).
  A nonadvancing `WRITE` before `ENDFILE`, the first fix, left a write-only unit of libgfortran 12 one byte ahead, as another model tester found (`write_only_stream` in `test_a_unit_at_the_end_continues_at_the_restored_end`).
- A direct unit, or one before its end, kept the old size, so a program that appends by `INQUIRE(SIZE=)` overwrote saved records (`test_a_unit_before_the_end_gets_the_restored_size`).
  `ENDFILE` is invalid for direct and read-only units, so the restore writes the size into libgfortran's private structure, after checking the unit number and descriptor in it. With another layout the size stays stale.

**Tests.** `test_a_stream_reads_the_restored_data`, `test_a_stream_at_the_end_continues_at_the_restored_end`, `test_a_unit_at_the_end_continues_at_the_restored_end`, `test_a_child_whose_offset_cannot_follow_fails_the_restore`.

**Cases.** `restore_keeps_stale_c_stream_read_buffer`, `restore_leaves_stale_offset_nul_bytes_in_log`.

**Cost.** A few system calls per open file in a restore.
