# Launchers that appended to one file split each other's lines

**Found by** one failure of `test_power_loss[image-shared_directory]` in 43 runs: the files were right, but a line of stdout was not found.

**Cause.** A line that spans two blocks of a pipe was written with two calls, the held part and then its end. In join mode another launcher's write could come between them.

**Fix.** One write. `test_lines_that_span_two_blocks_stay_intact` failed 20 of 20 runs before, with about 170 of each launcher's 20,000 lines split in one of them, and passed 120 of 120 after.

**Not proven.** The failed run's stdout was on a disk in memory and is lost, so this is only the likely cause of that failure.
