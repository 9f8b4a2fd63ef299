# A save confirmed a file that was being overwritten

**Found by** a model tester of saves, at 24d291d.

**Symptom.** The confirmed file was part old and part new.

**Cause.** The kernel sets the modification time when a write starts, and the save's read overtook the write. The time was also compared only across the read, not since the listing.

**Fix.** The copy first takes the inode's lock with `lseek(SEEK_DATA)`, which waits for a write in progress on ext4 and tmpfs. It compares the time with the listed one, and reads a file that is open or mapped for writing
a second time. A writer that is between two writes during the whole copy cannot be told from one that has finished; the manual says so.

**Tests.** `test_a_write_in_progress_is_saved_whole`, `FileTreeTest.AFileThatIsWrittenAfterTheListingIsAnError`.

**Case.** `file_overwritten_during_save_confirmed_torn`.

**Cost.** A second read, from the page cache, of files that are open for writing during the save.
