# A staged message for a write-protected buffer failed an assertion

**Found by.** A model tester of messages, as a lead.

**Symptom.** A program that removes the protection in its `SIGSEGV` handler aborted in `TransferSlot`.

**Cause.** `pread` returns `EFAULT` where a store raises the signal.

**Fix.** After a failed read, the bytes go through a temporary buffer and ordinary stores.

**Tests.** `test_progress_thread.py::test_messages_arrive[protected_pages]`.

**Cases.** None.

**Cost.** A second copy of up to 64 MiB at a time, for such buffers only.
