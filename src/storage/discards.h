// Which series count as discarded when D and A disagree.
#pragma once

#include "storage/scan_result.h"

namespace libra::storage {

std::set<SeriesId> list_effective_discards(const ScanResult& scan);
// Throws if D, A or a spare's disk has discarded series `id`.
void check_is_not_discarded(const ScanResult& scan, SeriesId id, const NodeOptions& options);
// Returns what an error about conflicting `candidates` should add about the discarded ones.
std::string describe_discards(const ScanResult& scan, const std::set<SeriesId>& candidates);

}  // namespace libra::storage
