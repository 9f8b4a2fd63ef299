// A host that was lost, or had no node, has missed the rollbacks since. Its own disks then hold changes of attempts
// that the job has abandoned, which a node that moves there must not see.
#pragma once

#include "file_journal/rollback.h"

namespace libra {

// Undoes them on this host. `options.history` includes `continued_generations`, unless it is the job's start. Returns
// lines for stderr.
std::vector<std::string> undo_abandoned_changes(const file_journal::RollbackOptions& options,
                                                const std::set<std::uint32_t>& continued_generations);

}  // namespace libra
