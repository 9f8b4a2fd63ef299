// On some shared file systems flock succeeds, but excludes only the processes of the caller's host.
#pragma once

#include <sys/types.h>

#include <istream>

namespace libra::storage {

// `mount_table` has the format of /proc/self/mountinfo, and `device` is the st_dev of the locked file.
bool is_flock_local_to_host(std::istream& mount_table, dev_t device);
bool is_flock_local_to_host(int descriptor);

}  // namespace libra::storage
