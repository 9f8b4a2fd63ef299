# Handles, error codes and generated entry points

## Problem
The standard ABI has over 650 functions, and Fortran needs each three more times. Invalid input must give an error and never
a crash, an error string must carry the full text of a failure, and an 8-byte message has a budget of about 65 ns.

## Handles
- **Object addresses** are the cheapest, but a stale or arbitrary handle is then a use after free. A magic number in the
  object does not help: reading it is already the fault.
- **A hash set of live addresses** validates, but costs an insertion and a deletion per request, and accepts a stale
  handle once the allocator reuses the address, which for requests is at once.
- **Chosen: slot index, kind and serial number in the handle.** A lookup is a bounds check and one comparison. A stale
  handle is accepted only if its slot is reused exactly 2^32 insertions later. The 32-bit form for Fortran has no serial
  number, so there a stale handle is detected only until its slot is reused.

## Error codes
- **Returning the class** loses the text. **One "last error" text** is wrong as soon as a program keeps two codes, as in
  the statuses of `MPI_Waitall`. **A growing table** is unbounded in a loop that polls a failed job.
- **Chosen:** the code holds the class and one of 240 text slots of that class, and equal texts share a slot.
  `MPI_ERR_IN_STATUS` is the exception, because programs compare return values with it: it has the latest text.

## Buffered sends
Copying into the attached buffer needs an allocator, and any allocator other than the standard's circular model can fail
by fragmentation where the model succeeds, while the model itself blocks behind its oldest message. The copies are on the
heap instead, and the attached size only limits their sum. That also gives `MPI_BUFFER_AUTOMATIC` without further code.

## Partitioned communication
One message per partition would allow early arrival, but the two sides may partition differently, and small partitions
would each pay for an envelope. One message after the last `MPI_Pready` satisfies the standard. It gives up the overlap
that is the feature's purpose; none of the ocean models surveyed uses the feature.

## Threads
Per-object locks would make every reference count and free list atomic, at a cost to single-threaded programs. One lock
is taken only at `MPI_THREAD_MULTIPLE`; other levels pay one load and two predictable branches per call. Threads
therefore do not communicate in parallel. `src/p2p/thread_lock.h` has the argument against lost wake-ups.

## Generator
An entry point could be one variadic C++ template over parameter kinds, with no generator. Fortran needs the same
information outside C++, however, and generated code can be read in a debugger. Jinja templates lay out the text, and
Python decides only which conversion each parameter gets. Glue signatures are not generated: ordinary overload resolution
checks them, so the glue can be a template, an inline fast path or a function of a lower layer.

## Cost per message
Callgrind counts for one `MPI_Isend`, one `MPI_Irecv` and their share of `MPI_Waitall` (8 bytes, windows of 64): the first
version spent about 830 instructions in the bindings, and the present one about 590.
- A free list inside the handle slots, with entries built in place, took table updates from 213 instructions to 74 plus
  an inlined erasure. The general pool had assigned whole slots and maintained a vector of free indices.
- An inline shortcut for predefined types replaced two calls of the general buffer check, which cost 106.
