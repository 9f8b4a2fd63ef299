#include "storage/discards.h"

#include <algorithm>

namespace libra::storage {
namespace {

// A job records its discards in the archive as pending when it starts. They count once D shows that they took effect.
// On a full archive, its id in the name of the former seal is the only record. It removes the seals first, so a series
// that has one has been continued since.
std::set<SeriesId> list_archive_discards(const ScanResult& scan) {
  std::set<SeriesId> ids = scan.archive.list_discarded_series();
  for (const auto& [id, series] : scan.archive.series) {
    const auto local = scan.inventory.series.find(id);
    if (local == scan.inventory.series.end()) continue;
    for (const SeriesId other : series.pending_discards) {
      const auto archived = scan.archive.series.find(other);
      const bool is_sealed = archived != scan.archive.series.end() && archived->second.is_sealed();
      if (!is_sealed && local->second.discarded_series.contains(other)) ids.insert(other);
    }
  }
  for (const auto& entry : scan.inventory.series) {
    const SeriesInventory& series = entry.second;
    const auto is_job_of_series = [&](std::uint64_t id) { return id == entry.first || series.job_ids.contains(id); };
    for (const SeriesId other : series.discarded_series) {
      const auto archived = scan.archive.series.find(other);
      if (archived != scan.archive.series.end() && archived->second.seals.empty() &&
          std::ranges::any_of(archived->second.unsealing_job_ids, is_job_of_series))
        ids.insert(other);
    }
  }
  return ids;
}

}  // namespace

// A discard acts only in the directory that records it: the discarding job may not have named the other one.
std::set<SeriesId> list_effective_discards(const ScanResult& scan) {
  const std::set<SeriesId> local_ids = scan.inventory.list_discarded_series();
  const std::set<SeriesId> archived_ids = list_archive_discards(scan);
  std::set<SeriesId> ids;
  for (const SeriesId id : local_ids) {
    if (archived_ids.contains(id) || !scan.archive.has_checkpoint(id)) ids.insert(id);
  }
  for (const SeriesId id : archived_ids) {
    if (!scan.inventory.has_checkpoint(id)) ids.insert(id);
  }
  for (const SeriesId id : scan.inventory.list_restored_series(local_ids)) ids.erase(id);
  std::erase_if(ids, [&](SeriesId id) { return scan.inventory.has_continued_after_discard(id); });
  for (const SeriesId id : scan.archive.list_restored_series(archived_ids)) ids.erase(id);
  return ids;
}

// The directory that has discarded the series would take its next checkpoints for obsolete.
void check_is_not_discarded(const ScanResult& scan, SeriesId id, const NodeOptions& options) {
  if (const std::optional<int> slot = options.resume_evidence.discarding_slot) {
    throw_error(
        ErrorClass::kIo,
        "cannot resume: conflicting job ids: another job has discarded {} on the spare with --node-index {}; give "
        "that job's hosts the lowest indices to resume it, or empty --checkpoint-dir on them",
        format_series_name(options.resume_evidence.series), *slot);
  }
  if (scan.inventory.has_continued_after_discard(id)) {
    throw_error(ErrorClass::kIo,
                "cannot resume: conflicting job ids: {} has continued after another job discarded it on some hosts; "
                "empty --checkpoint-dir {} on those that have another job's directory",
                format_series_name(id), options.directory);
  }
  const bool is_local = scan.inventory.list_discarded_series().contains(id);
  if (!is_local && !list_archive_discards(scan).contains(id)) return;
  throw_error(ErrorClass::kIo,
              "cannot resume: conflicting job ids: another job has discarded {0} in {1} {2}; {3} an empty {1}",
              format_series_name(id), is_local ? "--checkpoint-dir" : "--archive-dir",
              is_local ? options.directory : options.archive_directory,
              (is_local ? scan.inventory : scan.archive).has_checkpoint(id) ? "restore the backup into" : "pass");
}

std::string describe_discards(const ScanResult& scan, const std::set<SeriesId>& candidates) {
  std::string text;
  const auto append_discards = [&](const std::set<SeriesId>& ids, const char* option) {
    for (const SeriesId id : candidates) {
      if (ids.contains(id)) text += format_text("; {} records that {} was discarded", option, format_series_name(id));
    }
  };
  append_discards(scan.inventory.list_discarded_series(), "--checkpoint-dir");
  append_discards(list_archive_discards(scan), "--archive-dir");
  return text;
}

}  // namespace libra::storage
