# Core binding

**Problem.** `--bind-to` needs the host's topology, but a compute node must need only libc and libstdc++.

| Option | Result |
|---|---|
| link Debian's `libhwloc.a` | it has five undefined libudev symbols, and there is no static libudev; it would also load plugins that are built for the shared library |
| link `libhwloc.so` | every job would need it, bound or not |
| parse `/sys/devices/system/cpu` | repeats hwloc's work, and has no synthetic topologies for tests |
| `dlopen` on the first bound rank (chosen) | seven functions; a missing library is one message that names the package |

The agent sets the mask between `vfork` and `exec`, so wrapper scripts, OpenMP run times and first-touch allocation all see
it. Binding in `MPI_Init` would be too late for them. The agent itself stays unbound: it counts the usable cores for the
ranks' waiting policy, and a rank that counted its own single core would stop spinning.

Ranks that outnumber the units share them in blocks and not round robin, since consecutive ranks are neighbours and a
hand-over within a core needs no wake-up of another core. The default is `none`, because two jobs on one host would
otherwise both take the first cores.
