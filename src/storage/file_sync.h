// Makes the output files of a program durable, wherever they lie.
#pragma once

#include <set>
#include <string>

namespace libra::storage {

// Syncs each of the absolute `paths` and its directory entry. The program may go on meanwhile, so a path may be gone
// or belong to another file. Throws Error with the name of a file whose data has not reached its disk.
void sync_files(const std::set<std::string>& paths);

}  // namespace libra::storage
