# Rehearsing the target's run, and auditing images

**Question.** What would end the run of an unmodified Fortran model through three losses, drains, a slow host and a stop, at 128 ranks per one-core host without a shared file system?

**Method.** `ocean_model` and `tests/rehearsal`, written from the manual by a model that wrote none of the product. Hosts are network namespaces with private directories. They shared four CPUs of a machine
with a load average of 100 to 440, so the times are upper bounds. Each figure is from one run.

## Decisions

| Question | Choice | Why not the alternative |
|---|---|---|
| How an error shows | A chaotic tracer, and a checksum over every record's mean | Diffusion can damp a wrong halo before the end |
| The reduction | A maximum | A sum's bits differ between libraries. MPICH gave the same checksum and files on 12 ranks |
| The length of the run | A stop file, and then the undisturbed run to that step | A fixed count ends before the last fault on a fast machine |
| False reports | Every line of stderr must match an expected pattern | A list of bad words misses `images are postponed`, the worst finding |
| Which processes a host has | Those of its network namespace | Wrong first guess: the marker in the environment. A moved rank keeps that of its old host, so the tool killed it on the new one |

## Findings

| Finding | Outcome |
|---|---|
| The first job of 1,024 ranks never took an image. One rank had inherited `/proc/PID/task/TID/children`, which another thread of its agent was reading without `O_CLOEXEC` during the spawn. One warning was the only sign | Fixed: a child inherits only named descriptors and those of the caller of `mpiexec`. Fixing that one `ifstream` would have left all the others |
| After a loss or a drain, a stopped job in join mode did not resume with its commands: it waited 120 s for the missing indices. It printed no resume line | Renumbering the remaining hosts works in any order. The stop and the manual now say so. Letting spares stand in for absent indices would change how a job forms, which only index 0 can do; not tried |
| Three disks of four nodes were lost within 40 s, and the checkpoint with them | As documented: the repair is paced. The rehearsal waits for an image after the first loss |
| A drain of 128 ranks of 4 MB took 25 s, and over 30 s during a save with two hosts on a CPU. The old host first sends 1.6 GB of checkpoint files for 0.5 GB of state, while its ranks use the core: 9 s on a CPU of its own, and 22 s on a shared one | Open at c377a6f |
| A restart between a move and the next image renamed all 206 history files of two moved nodes to `NAME.replaced-1`, with a line each, and wrote them again. Most were closed before the image | No loss. A known issue |
| An image has about 1 MB per rank beyond the model's state. With 4 MB per rank, two checkpoints took 3.3 GB per host of four | Fits 8 GiB from 10 nodes, but two nodes on one host do not |
| No freeze of 128 ranks on one core reached its limit of 5 s. The steps that held one took up to 12 s | |
| The default interval between images cannot meet the target of 600 s | Open; see `image-interval.md` |

## The audit of images

A restored rank has the environment and the open log of its first start, so logs per attempt do not work.

| Option | Verdict |
|---|---|
| Let the journal roll the logs back | It hides the discarded work and every error, and trusts the code under test |
| A new log whenever the pid changes | An image can lie between the check and the write |
| One numbered log per rank, excluded from the rollback | Chosen. A lower number is a restore, and a skipped one is a second copy, without a clock |

A slow host is a delay in the workload that follows the host's name. Busy processes on one CPU were tried first: beside four other jobs the host was not named in 90 s, and it was not shown to be slower than the others.
Disks of 320 MB filled up under images, so these jobs have 2 GB.

The first whole run after the history files had moved to tmpfs stopped reporting at its fifteenth job: a copy of a disk followed the journal's symbolic link, which exists only in the hosts' mount namespace. The copies now keep links, and such an error fails only its job.
