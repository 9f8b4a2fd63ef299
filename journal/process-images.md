# Process images

A model without checkpoint calls has to be saved from outside, by an ordinary user, with address randomization on. Figures are from three cores of a
loaded 32-core virtual machine with Linux 7.3 and glibc 2.36.

## Stopping the threads

A library thread sends each other thread signal 32, which glibc keeps for `pthread_cancel` and lets no program block or handle. The kernel's signal frame
then holds the registers. Signal 33 would do too, but the lease timers have it, and a critical section must hold back a freeze without holding back the fence.
With a signal of its own, `FreezeHold` is two system calls, and needs no link to the library, which suits the preloaded file journal.

A thread under a hold can wait for a lock that a parked thread has. The first design released all threads after a timeout and tried again. With four
threads on one mutex that was a lottery, and one run of the test lost it ten times in a row. The next attempt now signals the late threads first.

A thread inside the vDSO is signalled again, since that code is not in the image.

## Sleeps

After any handler, the kernel ends `nanosleep`, `poll`, `select` and `epoll_wait` with `EINTR`.

| Option | Verdict |
|---|---|
| rewind the instruction pointer | `usleep` and `poll` start again at every save, and never end if saves are more frequent. A signal during the freeze no longer wakes `pause` |
| `restart_syscall` in the handler | exact, but lost at the next signal and in a restore |
| finish the wait in the handler, with `ppoll` and its relatives | chosen. The timeout starts again once at most, and the mask changes atomically |

The frame lacks the number of the call. `/proc/self/task/N/syscall` has it, unless the thread blocks between that read and the signal; then the instruction before the call is decoded.
From glibc 2.41 on, cancellable calls share one instruction, so a call that starts in those microseconds should still get `EINTR`. That is untested.

## Restoring the address space

A prototype unmapped everything and then loaded the image from code without a C library, where a failure is only an exit code. Here ordinary code builds each mapping in a
staging area, and 25 instructions run a prepared list of `munmap` and `mremap` calls. Files are verified and mapped through one descriptor, and every likely error has a message.

The restorer is `mpiexec` itself, so an image needs no second stored program. It executes itself again under the largest stack limit: the kernel places new mappings by the limit at
`exec`, and without randomization a stack that a wrapper had made unlimited ran into them after 128 MiB.

The old vDSO becomes ordinary memory whose entries jump to the new one. Moving the new one to the old address works only for the same kernel, and would have been a second path.

## Clocks

`clock_gettime` gets an offset on its way through the old vDSO, so the kernel sees deadlines that are days off on a host with another uptime.

| Option | Verdict |
|---|---|
| a time namespace | needs user namespaces, which many sites forbid |
| convert deadlines to the real-time clock | every job would react to steps of that clock |
| export the waiting functions from the library | no effect under Python, which loads it late, and a cost for jobs without images |
| replace nine functions in libc's symbol table and in all bindings, at `MPI_Init` | chosen. The translated deadline is thread-local, so a restore can correct a wait in progress |

`timer_settime` and `timerfd_settime` with an absolute monotonic time are not translated.

## Thread ids

glibc caches each thread's id. Recursive and error-checking mutexes and write locks store it, and `pthread_kill` passes it to the kernel. Updating it breaks the former, keeping it the latter.

| Option | Verdict |
|---|---|
| search memory for held locks, and rewrite their owner | a false match corrupts the model's data in silence |
| search at the save, and refuse | a second pass during the stall; a lock that is always held, or a false match, prevents every save |
| search at the restore, and let a possible owner keep its id | chosen. Nothing is rewritten, and the next restore decides again |

My guess that false matches would be rare was wrong for the first patterns. In one build, stale stack contents or registers matched in every run, and `pthread_kill` missed its thread.
After a first tightening, the ELF headers of the old vDSO still matched in 1 run of 50, for ids below 2,000. The patterns now use every fixed field, and registers count only inside libc.
Since a match can still be false, `pthread_kill`, `pthread_cancel` and the affinity calls are replaced like the waits, and reach a thread with an old id. The other calls on
such a thread fail with an error. The library's own recursive mutex does not store an id.

The process id changes. Faking `getpid` would need `kill`, `/proc` paths and every parent to follow.

## The stall

Two ranks of 105 MB; a `memcpy` takes 12 to 13 ms. Each row adds to those above it.

| Change | Later stalls, ms, three runs |
|---|---|
| `pwrite` to the agent's memory file | 81, 77, 76 |
| non-temporal copy into a mapping that stays between saves | 48, 48, 48 |
| copy on the core that the main thread has left | 32, 30, 29 |
| no page map for mappings that are modified throughout | 30, 31, 29 (within the noise) |

For 100 MiB alone: `pwrite` 30 to 43 ms; mapping the pages 7, copying 14 and unmapping 4. The 48 ms were twice the expected time, because the scheduler woke both saving threads on one core.
At first the mapping made things worse (155 to 166 ms): it kept the agent's lock on the file, so the agent created a new file for each save.

The aim of twice a `memcpy` is missed, at 2.3. By `strace`, the copy takes 17 ms, `/proc/self/smaps` 3.5 ms, half of that for the mapped copy, and the agent 1 to 4 ms between `kFrozen` and `kCapture`.
Reusing the last `smaps` while `/proc/self/maps` is unchanged, and sending the file with `kFreeze`, should reach it. A rank with several cores could also let its parked threads copy.

## Wrappers

The first version restored only the program, and warned that a script's remaining commands would not run. That is a wrong result with a note.

| Option | Verdict |
|---|---|
| run the script again | its first commands repeat: `mkdir` fails, and `>` truncates the log |
| refuse unless the script has nothing left | guesswork about shell syntax, and most jobs with a script would get no image |
| `ptrace` from the agent | a second implementation of the capture |
| the wrapper saves itself, from a replaced `wait4` | chosen. The frozen child acts as its agent, so nesting needs no code |

The hook needs only libc, and loads the image code at the first save, because a preloaded libstdc++ would displace the program's own.

## Trials

A rank was killed at a random moment after every second image, with images 20 or 50 ms apart.

| Program | Restores | Result |
|---|---|---|
| seeded random messages and collectives, with one or three threads, direct links | 523 in 68 jobs | three jobs ended with an error; none had a wrong result |
| the same through the agents | 438 in 52 jobs | correct |
| Fortran with OpenMP, compressed NetCDF-4 and a scratch unit | 16 in one job | logs and data equal an undisturbed run's |
| mpi4py with NumPy and a second thread | 26 in one job | logs equal an undisturbed run's |

Two of the three had lowered their descriptor limit below their open descriptors, so the limit is now raised while a process is frozen. In the third, `mpiexec` had been replaced during the
job, so the restorer now starts from `/proc/self/exe`. Only a run as an ordinary user showed that a file created with mode 0444 could not be opened again.

Between saves, a step of `coastal_model` on two ranks took 888, 911, 919 and 886 µs with `--checkpoint-dir`, and 862, 853, 909 and 887 without, alternately and under load.
The medians differ by 3%, which is less than the spread; an idle machine has to settle it.

## Not done

- Unchanged pages. A `PageRun` has its own extent, so it can refer to an earlier image. The rank still maps the previous image when it copies, so a comparison costs one more read. Storage must then keep and rebuild chains.

`program-files.md` and `process-trees.md` continue this with updates and pipelines, and `images-on-other-systems.md` has their trials.
