# What Libra leaves changed in the program's process

On nodes with a core per rank, a model built with plain `-O3` computed three times as long as under `--network agent`. Calls over
direct links returned with the upper halves of the YMM registers in use, and every later SSE instruction paid for it. No benchmark
timed fixed work outside MPI; `mpi_benchmark interference` now does. With 4 ranks on 4 virtual nodes it gave about 350% for the
old library. The machine was loaded, and the fixed library gave 100 to 134% on every route, so these runs show only that penalty.

## Vector registers

The library has four AVX functions. Whether XGETBV (ECX = 1) reported the upper halves in use after each, before the fix:

| Compiler | checksum | checksum of two parts | non-temporal copy | sum of doubles |
|---|---|---|---|---|
| GCC 12 `-O0`, `-Os` | yes | yes | yes | no |
| GCC 12 `-O1` | no | no | yes | no |
| GCC 12 `-O2`, the release build | yes | yes | no | no |
| GCC 12 `-O3`; Clang 14 `-O2` | no | no | no | no |

| Option | Verdict |
|---|---|
| other flags for `checksum_avx2.cpp` | hides one case of one compiler |
| `_mm256_zeroupper` at the end of each AVX function | the compiler may still use the registers after it |
| `vzeroupper` in every entry point | needs a processor test in each call, and misses callbacks and the agent |
| **`vzeroupper` in the SSE2 caller, `call_avx_function`** | the compiler cannot inline across it; every cell above is now "no" |

That leaves `-march=native`, under which any function may use AVX, so the build then adds `-mno-avx`. The library links only
SipHash from libsodium, and no compressor; its disassembly has no other YMM instruction.

Alternating runs of f333647 and aca2bc6 on one machine showed no difference in compute time (0.135 and 0.136 s): f333647 had no penalty in that run.
The halo times of those runs were too noisy to compare.

## Floating-point environment

I expected only sticky flags. But members compute a reduction redundantly, each in its own mode, so a rank with flush-to-zero (one
component of a coupled model linked with `-Ofast`) got other bits than the rest. And `MPI_MAX` of a quiet NaN, or a sum that
overflows, died of SIGFPE inside the library under `-ffpe-trap`, on whichever rank happened to combine the operands.

Kernels now run in the default environment and restore the caller's. Nanoseconds per call of a one-element kernel:

| Scope | Time |
|---|---|
| none | 3.8 |
| **read MXCSR, and always load it afterwards** | 9.3 |
| read it again, and load it only if it changed | 15 |
| `fegetenv` and `fesetenv`, kept for `long double`, binary16 and binary128 | 215 |

The conditional load was my first choice, but reading MXCSR is what costs. A short allreduce calls the kernel once per level of
its tree. The price is that a model which rounds upwards on all ranks no longer gets sums rounded upwards; a user-defined operation
still does. The conversions of `external32` and the mapping of `reorder` have the same need. `MPI_Wtime` still sets the inexact
flag, as any conversion to seconds does.

## Affinity

A move sets a mask of one core and then the previous mask. The first call returns only after the thread has run on that core,
which takes a time slice if the core is busy. A mask set by `taskset -p` or another thread in that time was overwritten, and a
signal handler ran with the single core. Now signals are blocked, and the previous mask returns only if the single core is still
in place. Linux cannot compare and swap a mask, so the gaps between adjacent system calls remain. Threads and children cannot
inherit the temporary mask, because it belongs to a thread that is inside the library.

## Nice value

It stays. It applies only with twice as many processes as cores and other hosts in the job, where `network-path.md` measured 119 ms
per step with it against 137 without. The alternatives there (`SCHED_BATCH`, a short slice) gained nothing, and raising the agent
needs a privilege. All ranks of a host change alike, so they lose only against other work in their scheduling group: by the kernel's
weights, eight ranks keep 72% of a core beside one busy process, instead of 89%. Children inherit the value.

It was wrong that only the calling thread changed. A pool started before `MPI_Init` had three times the weight of the main thread
for which it spins. Now all of the program's threads change.

## Loader variables

- `LD_LIBRARY_PATH` named the installation's `lib`. Under a shared prefix, any library there replaced the one of the model's run
  path. It now names a directory with one link. `LD_PRELOAD` would put Libra before PMPI tools, and `LD_AUDIT` limits static
  thread-local storage.
- Children inherited `LD_AUDIT`, which refuses every program that links another MPI library, such as a NetCDF tool started with
  `system`. `MPI_Init` removes what the agent added. Any earlier would break a program that executes itself again.

## Found harmless

| Subject | Evidence |
|---|---|
| signal dispositions and mask, limits, umask, policy, timer slack, huge pages, inheritable descriptors | `test_process_state.py` compares them with those of a directly started program |
| library threads | 8 wake-ups per second and 0.04% of a core, over 10 s outside MPI with a direct link |
| allocator | no `mallopt` or hook. The links' thread has an arena of 132 KiB. Freeing a large block raises glibc's mmap threshold, as the program's own blocks do |
| `errno` | a successful call may change it, as a function of libc may |
| signals that the caller of `mpiexec` ignores | ranks have the default actions, so that a forwarded SIGINT ends a job that a script started with `&`. The test resets them for both programs |
| `SIGHUP` under `nohup` | ranks have the default action, but their own process groups, which no terminal signals |
