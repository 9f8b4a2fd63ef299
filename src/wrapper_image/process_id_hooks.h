// The processes of a restored tree have new ids. The functions that signal a process or wait for one translate between
// those and the ids that this process has known before.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

namespace libra::file_journal {

bool is_renumbered_child(pid_t known_pid);

// As wait4, with the known ids.
pid_t wait_for_known_child(pid_t pid, int* status, int options, rusage* usage);

}  // namespace libra::file_journal
