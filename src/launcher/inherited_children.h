// Children survive an exec, so mpiexec can have some that are not the job's: the reader of `> >(gzip >log.gz)`, or a
// monitor that a script started before `exec mpiexec`.
#pragma once

#include <sys/types.h>

namespace libra {

// Call it before the first fork of a process that belongs to the job.
void record_inherited_children();

// Also true for the orphans of those children, which are recognized by their process group.
bool is_inherited_process(pid_t pid);

}  // namespace libra
