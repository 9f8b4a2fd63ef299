#include "storage/staleness.h"

#include <algorithm>
#include <limits>

namespace libra::storage {
namespace {

// Jobs on different hosts can take the same generation, and a job that is refused takes one too.
bool knows_last_attempt(const SeriesInventory& local, const SeriesInventory& archived) {
  if (local.max_generation < archived.max_generation) return false;
  if (archived.attempts.empty()) return true;
  // The directory of a later attempt has no record if that was interrupted while it removed the seal.
  const Generation generation = archived.attempts.rbegin()->first;
  return local.get_decided_generation() > generation ||
         std::includes(local.attempts.begin(), local.attempts.end(), archived.attempts.lower_bound({generation, 0}),
                       archived.attempts.end());
}

}  // namespace

bool may_be_stale(const ScanResult& scan, SeriesId id) {
  const auto archived = scan.archive.series.find(id);
  if (archived == scan.archive.series.end() || archived->second.is_sealed()) return false;
  const auto local = scan.inventory.series.find(id);
  if (local == scan.inventory.series.end()) return true;
  const Version version = archived->second.get_last_version();
  return !knows_last_attempt(local->second, archived->second) ||
         (local->second.get_last_version() < version && !local->second.is_void(version));
}

// An attempt without any of the known hosts of the last one needs a quorum and the checkpoint's files. The unknown
// hosts have a quorum if they are at least as many, or if they ran in that attempt and the others failed one after the
// other. They have no files of a save that the known hosts have made alone, unless they get them from an archive.
bool may_unknown_hosts_be_newer(const ScanResult& scan, const NodeOptions& options) {
  const ResumeEvidence& evidence = options.resume_evidence;
  if (evidence.unknown_slots.empty()) return false;
  const auto archived = scan.archive.series.find(evidence.series);
  if (archived != scan.archive.series.end() && archived->second.is_sealed()) return false;
  const bool has_quorum = std::ssize(evidence.unknown_slots) >= evidence.last_attempt_host_count;
  if (!evidence.has_all_last_nodes) return has_quorum || evidence.last_attempt_host_count <= options.redundancy;
  const bool has_last_attempt_saved = get_generation(evidence.summary.last_version) == evidence.summary.max_generation;
  return has_quorum && (!has_last_attempt_saved || !options.archive_directory.empty());
}

std::string describe_unknown_hosts(const NodeOptions& options) {
  if (options.resume_evidence.has_omitted_hosts)
    return "the hosts that the allocation has lost may hold a later checkpoint";
  std::string slots;
  for (const int slot : options.resume_evidence.unknown_slots)
    slots += format_text("{}{}", slots.empty() ? "" : ",", slot);
  return format_text(
      "the hosts with --node-index {} are absent or cannot read --checkpoint-dir, and may hold a later checkpoint",
      slots);
}

void void_saves_above_seal(const SeriesInventory& archived, SeriesInventory& local) {
  if (!archived.is_sealed() || local.get_decided_generation() != archived.max_generation) return;
  const Version version = local.get_last_version();
  if (version <= archived.get_last_version() || !archived.job_ids.contains(local.commits.at(version).job_id)) return;
  local.void_range = {archived.get_last_version(),
                      compose_version(archived.max_generation, std::numeric_limits<std::uint32_t>::max())};
}

}  // namespace libra::storage
