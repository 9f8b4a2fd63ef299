# Unmodified models under images

**Question.** Do real models, built from unchanged sources with `mpifort`, end with an undisturbed run's files?

**Method.** One machine, virtual nodes, one shared working directory, load averages of 150 to 900. Each cell is one run. Faults came at random moments, with an image every second.
A run is equal if every variable of every NetCDF file has the same bytes, and every other file does, apart from timings.

- NEMO 5.0, GYRE without passive tracers, 1,080 steps: 5 ranks and an XIOS 2 server on 3 nodes, NetCDF-4 history; 29 files.
- MITgcm, the baroclinic gyre tutorial, 1,500 steps: 4 ranks on 3 or 4 nodes, with diagnostics, pickups and NetCDF; 67 files.

| Fault | NEMO | MITgcm |
|---|---|---|
| two killed ranks | equal | equal |
| a killed agent, with a spare | equal | equal |
| the same without one | equal, but the fault preceded the first image, so it started again | equal |
| `libra stop`, D deleted, a resume from the archive on 2 nodes | equal; stall 0.10 s, 238 MB | equal; stall 0.06 s, 130 MB |

**What failed.**
- Before logical nodes existed, NEMO without a spare waited for 120 s and ended with its resume command.
- MITgcm's files first seemed to differ. Its ranks race for the numbers of their `mnc_test_N` directories, so the comparison ignores that number.
- In the rehearsal of `docs/forecast.md` under Slurm, 4 of 20 stops ended with status 143 and no image. The first guess was a rank that had not yet reported ready. The cause was a rank that blocks all
  signals while it changes its core, which counted as a handler of SIGTERM. After the fix, 24 of 24 passed.

**Not shown.** Separate machines, hosts' own disks, XIOS 3, and any time.

## At 2c36096

One run each, on virtual nodes beside other tests. Every run resumed from an image, and ended with the files of an undisturbed run.

| Fault | NEMO with XIOS 2, 29 files | MITgcm, 67 files | An mpi4py program, 4 files |
|---|---|---|---|
| killed rank | equal | equal | equal |
| lost node, with a spare | equal | equal | equal |
| lost node, without one | equal | equal | equal |
| `libra stop`, and a resume from the archive alone on fewer nodes | equal | equal | equal |

Two more runs of NEMO and one of MITgcm lost their node before the first image, and ended with equal files too.
