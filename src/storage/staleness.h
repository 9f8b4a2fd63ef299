// Whether directories that a scan has not read may hold a later checkpoint than those that it has.
#pragma once

#include "storage/scan_result.h"

namespace libra::storage {

// An unsealed archive does not know the last generation, whose checkpoints may return on an old disk.
inline constexpr Generation kUnknownGenerationCount = 100000;

// Whether only an unsealed archive knows of the last attempt or checkpoint of series `id`.
bool may_be_stale(const ScanResult& scan, SeriesId id);

// Whether the hosts that are absent or cannot read D may have continued the job without any of the others.
bool may_unknown_hosts_be_newer(const ScanResult& scan, const NodeOptions& options);
std::string describe_unknown_hosts(const NodeOptions& options);

// A seal shows that the later saves of its attempt, which `local` may have, were never confirmed.
void void_saves_above_seal(const SeriesInventory& archived, SeriesInventory& local);

}  // namespace libra::storage
