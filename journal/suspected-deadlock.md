# Suspected deadlocks and wait reports

**Problem.** The warning needed only 15 s without a new operation. A program that computed between its `MPI_Test` calls, or beside a
listener thread, got it, as did one whose posted receives completed one by one. A loop that spins or sleeps must still get it.

**Options** that were rejected on paper, and not built.
- *The share of time outside MPI.* A loop that sleeps is outside almost always.
- *The share of a core.* A spinning loop uses all of it, and a rank on a crowded host little.
- *CPU time per test, against a constant.* A `usleep` costs about 28 µs of CPU time on a virtual machine, more than the work in many
  `MPI_Iprobe` loops. A burst of 100,000 tests also hides the 0.1 s of work after it.
- *The thread's CPU clock around each test.* Two system calls per test, and it misses the other threads.

**Chosen.** The process's CPU time, less what polling explains. After a query, a rank times each test and adds the gap before it, up
to 2 µs plus four times the test. Each sleep explains 100 µs, each yield or preemption 10 µs. 30 ms beyond that, or a started or
completed operation, ends the stall. No clock is read until a rank has stood still for a second. Work of a few microseconds per test
cannot be told from a spinning loop, and a thread that spins outside MPI counts as computing.

Two kinds of stuck cycle had got no warning. Ranks that sleep for seconds between tests never answered in the same survey, so the agent
now keeps a rank's last inconclusive report. And a rank reported only the wait of the thread that happened to answer; it now reports all,
but leaves out wildcard listeners if it has another wait.

**Reports without resources.** A control message above 4 KiB travelled in a memory file. A rank without a free descriptor died when it sent
its report, or when it received a query that listed more than 1,000 candidates. Blocking senders now fragment, and others send up to
128 KiB inline. Counting the threads listed `/proc/self/task`, and the failure counted as "has threads", which withheld the verdict;
the directory's link count needs no descriptor. 2 MiB of address space are reserved for building the report.

**Long reports.** A report above 400 KiB was emptied, so a deadlock in `MPI_Waitany` on 8,000 peers hung silently. Edges beyond 1,024
were dropped from an `MPI_Waitall`, which hid a deadlock for as long as one of the first peers computed. Lifting both limits would bring
14 GB per survey to node 0 at 16,000 ranks. Instead the further edges become one with ranges of ranks, and whatever is still long
crosses the tree in fragments.

**`libra status` prevented verdicts.** A deadlock of 1,100 ranks once hung while other tests asked for the status. A rank with an open
query counted as running, so continual status queries starved the surveys. That was real, but my first guess: with it fixed, the job still
hung. A status query during start-up was dropped for ranks that did not run yet, stayed open, and excluded them from detection for
good. Only ranks that have called `MPI_Init` are queried now. Counting that call as activity also covers a loop of `MPI_Iprobe` that
no other operation precedes.
