// Tells a backup that was copied into a node directory or an archive from the remains of a discard.
//
// The file removed-ID lists the series that series ID has discarded and that were once absent from the directory.
// Their deletion is durable before they are listed, so a listed series that has a checkpoint there was put back.
// The file discard-times tells a run that has continued on other disks from such remains.
#pragma once

#include "storage/records.h"

namespace libra::storage {

// Returns an empty set if the record of series `id` is missing or unreadable.
std::set<SeriesId> read_removal_record(Disk& disk, const std::string& directory, SeriesId id);
// Adds the discarded series of `attempt` that `directory` does not hold. Ignores errors.
void update_removal_record(Disk& disk, const std::string& directory, const AttemptRecord& attempt);

// Returns an empty map if the file in the directory of a series is missing or unreadable.
DiscardTimes read_discard_times(Disk& disk, const std::string& series_path);
// Ignores errors.
void update_discard_times(Disk& disk, const std::string& series_path, const DiscardTimes& times);

}  // namespace libra::storage
