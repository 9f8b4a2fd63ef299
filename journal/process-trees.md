# The other processes of a rank

The first images saved a chain of wrappers that were each blocked in `wait`. `timeout ./model`, `./model | tee log` and any background command prevented every image, and so did one call of `getpwuid` under sssd.

## Stopping a process that is not the rank

| Option | Verdict |
|---|---|
| replace more functions: `read`, `poll`, `sigsuspend` | misses the C library's own calls, so `sed` and `awk` |
| a thread in every process, as in the rank | changes `fork` and `unshare` for each shell command |
| `ptrace` from the agent | a second implementation of the capture, and many sites restrict it |
| a signal handler that saves the process if it finds it blocked in a system call | chosen. Such a thread is in neither `malloc` nor the loader, so the handler can load the image code |

With the rank frozen, its filters empty their pipes and block by themselves. A process that still computes after 1 s postpones the image by name.
The signal is `SIGURG`, which is ignored by default: signal 32 would kill a process that executes another program between the check for a handler and the delivery.
The rank freezes from the top down, so a list of children is stable. A child can still exit, which is why zombies are restored too; without that, a Python script that has not yet waited for one could never be saved.

## Shared state

Each process names a description that it shares by its first holder, found by toggling `O_NONBLOCK`, since containers forbid `kcmp`. The restorer creates those and all pipes before it forks, and each process
takes them by name, as it takes the agent's files. `tee(2)` copies a pipe without emptying it. A pipe whose other end is open, but in no member, is refused.

No member runs before the rank's thaw. Before, a wrapper continued at once, which was harmless only because it was waiting.

## Process ids

A PID namespace would keep them, but needs user namespaces. The preloaded library translates in `kill` and the `wait` functions instead, and the restorer and `fork` discard a child that gets an id which its parent still uses for another.
`posix_spawn` does not. The C library's own wait in `system` has the id in a register, so the handler finishes that call; `pclose` comes later, so `popen` is refused.
`getpid` stays real, because models pass it to `/proc` to measure their memory.

The rank's own children stay refused, except a filter of its stdout or stderr: `./model > >(tee log)` makes `tee` a child that the program does not know.

A process whose parent has exited belongs to the agent. Refusing it would let any daemon of a login script prevent all images, so it is a warning.

## Name services and the log

The clients of sssd and `syslog` reconnect when their socket fails, so it is restored without a peer. A lookup in progress would fail, so a thread that polls the socket, or unread bytes, postpone the image.
The few instructions between those states are not covered. The mapped caches are copied: zeros would be smaller, but nscd's client divides by a field of the header.

## Thread ids, again

Two ways remained for a stale id to do harm. A mutex with priority inheritance hangs, because the kernel cannot find its owner; rewriting the owner would need a search that can be wrong, so such a mutex is now an ordinary one.
And a new thread can get the id that a lock's owner has kept, and then owns that lock too; `pthread_create` gives it a substitute. The test forces that with `ns_last_pid` in a PID namespace.
