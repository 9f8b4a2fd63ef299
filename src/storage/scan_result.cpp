#include "storage/scan_result.h"

#include <algorithm>

#include "storage/staleness.h"

namespace libra::storage {

void merge(ScanResult& scan, ScanResult other) {
  merge(scan.failure, std::move(other.failure));
  scan.modes.merge(other.modes);
  scan.rollback_requests.merge(other.rollback_requests);
  scan.commands.merge(other.commands);
  scan.confirmed_version = std::max(scan.confirmed_version, other.confirmed_version);
  if (scan.archive_directory.empty()) scan.archive_directory = std::move(other.archive_directory);
  scan.unix_time_ns = std::max(scan.unix_time_ns, other.unix_time_ns);
  merge(scan.inventory, std::move(other.inventory));
  merge(scan.archive, std::move(other.archive));
}

// Shards without a commit record in the archive say nothing about a save's confirmation.
Inventory combine_inventories(const ScanResult& scan) {
  Inventory inventory = scan.inventory;
  Inventory archive = scan.archive;
  for (auto& [id, series] : archive.series) {
    if (!inventory.series.contains(id)) continue;
    series.uncommitted_versions.clear();
    void_saves_above_seal(series, inventory.series.at(id));
  }
  merge(inventory, std::move(archive));
  return inventory;
}

std::optional<SeriesId> find_series_of_job(const Inventory& inventory, std::uint64_t job_id) {
  for (const auto& [id, series] : inventory.series) {
    if (series.job_ids.contains(job_id)) return id;
  }
  return std::nullopt;
}

bool is_new_job(const ScanResult& scan, const NodeOptions& options) {
  const auto has_started = [&](const auto& entry) { return entry.second.started_job_ids.contains(options.job_id); };
  return scan.confirmed_version == 0 && std::ranges::none_of(scan.inventory.series, has_started);
}

// The nodes' own records tell whether a damaged commit record counts.
void add_resume_evidence(ScanResult& scan, const NodeOptions& options) {
  const ResumeEvidence& evidence = options.resume_evidence;
  if (evidence.series == 0 || !is_new_job(scan, options)) return;
  SeriesInventory series{.example_path = join_path(options.directory, "node-*/" + format_series_name(evidence.series)),
                         .max_generation = evidence.summary.max_generation,
                         .void_range = {evidence.summary.void_base, evidence.summary.void_horizon},
                         .discarded_series = evidence.discarded_series,
                         .finished_version = evidence.summary.finished_version};
  if (!scan.inventory.series[evidence.series].damaged_commits.contains(evidence.summary.last_version))
    series.confirmed_versions.insert(evidence.summary.last_version);
  merge(scan.inventory, Inventory{{{evidence.series, std::move(series)}}});
}

RollbackRequest get_rollback_request(const ScanResult& scan, const NodeOptions& options) {
  if (scan.rollback_requests.empty() || !is_new_job(scan, options)) return {};
  return *scan.rollback_requests.rbegin();
}

bool needs_archive_scan(const ScanResult& scan, const NodeOptions& options) {
  if (options.archive_directory.empty()) return false;
  const std::optional<SeriesId> id = find_series_of_job(scan.inventory, options.job_id);
  return is_new_job(scan, options) || is_confirmed_checkpoint_missing(scan, options) ||
         (id && scan.inventory.series.at(*id).find_lost_commit());
}

bool is_confirmed_checkpoint_missing(const ScanResult& scan, const NodeOptions& options) {
  const Inventory inventory = combine_inventories(scan);
  const std::optional<SeriesId> id = find_series_of_job(inventory, options.job_id);
  if (!id) return scan.confirmed_version != 0;
  const SeriesInventory& series = inventory.series.at(*id);
  if (series.find_lost_commit()) return false;  // has an error that names the file
  const std::vector<Version> versions = series.list_valid_versions();
  const bool is_resumed_job = *id != options.job_id;
  return versions.empty() ? scan.confirmed_version != 0 || is_resumed_job : versions.front() < scan.confirmed_version;
}

Failure describe_missing_checkpoint(const NodeOptions& options) {
  return {ErrorClass::kIo,
          format_text("cannot resume: no node has the last confirmed checkpoint in {}; ranks 0-{} are missing",
                      options.directory, options.placement.get_rank_count() - 1)};
}

}  // namespace libra::storage
