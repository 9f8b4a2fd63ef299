# The manual, run as a new user

**Question.** Does every command of the README and `docs/` work as written, the long ones included?

**Method.** A model ran them in a fresh clone of 9ae7140b, as a user without root, in network namespaces of its own, on four CPUs of a machine whose load average
was 200 to 1,300. `./model` was a C program without checkpoint calls that writes a history file, or the programs of `porting.md`. Slurm 22.05 and `sshd` were those of
`tests/support/daemons.py`. Paths such as `/scratch/run` became private ones, and the jobs of 4,096 ranks and of 64 or 512 hosts had 8 ranks or 4 hosts.

| Page | Commands | Outcome |
|---|---|---|
| README | `make demo` | passed on the loaded machine; **failed in one of three cold runs on 32 idle cores**, see below |
| README, `mpiexec`, `libra` | the wrappers, one machine, virtual nodes, ssh with all four host file forms, join mode, `salloc`, `srun --mpi=pmi2`, binding, `status`, `save`, `drain`, `stop`, `checkpoints` | passed; three wrong texts |
| `installation` | `make install`, `make package`, `apt install` (as root, on an overlay), the conda-forge build and a stop and resume with it, pkg-config, CMake in three forms, Meson, every manual page | passed |
| `forecast` | the rehearsal; `sbatch` through `scancel`, `libra stop`, emptied scratch disks, a lost node and a time limit of one minute | passed, each with an undisturbed run's history |
| `forecast` | refusals: finished, another command, a changed input, a running job, an unsealed archive, a damaged checkpoint | each names the remedy of its row; one false promise |
| `porting`, `checkpoints`, `archive`, `images`, `failures`, `report`, `coastal-model` | all examples | passed |
| `rehearsal` | the build, both runs, `digests.py` | passed, in 10 and 16 minutes |
| `benchmarks`, `scale`, `datatypes`, `process-images`, `performance` | `make benchmark` with the three peers installed, one suite on 4 ranks; each benchmark program | passed; the load made the figures void |
| `architecture`, `wire-format`, `testing`, `known-issues` | the simulations, `make ctest` with a filter, single tests, the RoCE guest; at 81f6f98f `make pytest PYTEST_OPTIONS='-k deadlock'` | passed |
| `slow-machines` | `run_scenario.py` with `slow-host`, as root | passed |

Not run here: `make test` and `.ci/run` (`ci-time.md`), the commands of `audit.md` (`audit.md`), the whole of `tests/fault` over libfabric (`fabric.md`), the other benchmark suites,
and the command for a real RDMA device. PBS, LSF and SGE are not installed.

## What it found

| Finding | Change |
|---|---|
| On 32 idle cores the demo's forecast took 0.7 s, and once ended before its first image, due at 0.5 s, was confirmed. Loaded machines, CI included, had hidden that | Twice the steps, an image after 0.2 s, and a repetition with more steps if no node could be killed in time. More steps alone would only move the race to a machine with a slow disk |
| Refusals called image 3 "step 3", which a forecaster reads as the model's step | The common ones name the image. Those for conflicting job ids and lost attempt records still say "step" |
| `libra status` printed "1 nodes" | corrected |
| `forecast.md` promised that a refused start changes no output file, but the inputs are compared after the rollback | The page says so. The rollback keeps what it removes |
| `libra.md` gave `libra status` an argument that it does not take | corrected |
| `make install PREFIX=~/libra` installs into a clone in the usual place | `~/opt/libra` |
| `wire-format.md` lacked five of twelve planes, and `architecture.md` three directories | added |
| `libra drain` knows a host's own name and address, but not its alias in the host file | left; the error names the host |
| The guest's test fails without a network until its kernel is cached | `testing.md` has the step |
| In the dense rehearsal `libra stop` took 67 s, of which it waited 55 s for the preceding image | left; the load was 1,100 and two hosts were slowed, and the cause is not established |

A cold `make demo` took 130 s with the installation of missing packages, and 103 and 93 s without, on 32 idle EPYC cores (b7f33a2d, no compiler cache).
The corrected demo passed five times in a row at 81f6f98f, but only on the loaded machine; its repetition was forced with a run of 10 steps.

**Host files.** Two samples (`slots=` with a comment, and `name:count`) were each written in 11 forms, as editors and Windows save them. Ten gave the same placement, and the empty file is refused by name.

**Repetition.** A search for runs of six or more repeated lines in the change since b15c303 gave 76 pairs. One is identical, the start of `main` in two test programs. The others
have only the same shape, mostly lists of constants and includes. None was worth merging.

## One reader per page

The rules for rare cases and the stored formats had grown inside the users' pages. They moved, without a change of content, to `fortran-reference.md`, `launch-reference.md`,
`collective-algorithms.md`, `file-journal-format.md`, `checkpoint-reference.md` and `checkpoint-format.md`. Deleting them was rejected: each is a limit that still holds, and error messages or known issues refer to many.
