#include "storage/removal_record.h"

#include <algorithm>

#include "storage/failure.h"

namespace libra::storage {
namespace {

template <typename Collection>
Collection read_collection(Disk& disk, const std::string& path) {
  Collection collection;
  capture_failure([&] {
    const std::unique_ptr<ReadableFile> file = disk.open_file(path);
    Bytes contents(std::min<std::uint64_t>(file->get_byte_count(), kMaxRecordSize));
    file->read_bytes(0, contents);
    collection = decode<Collection>(contents);
  });
  return collection;
}

}  // namespace

std::set<SeriesId> read_removal_record(Disk& disk, const std::string& directory, SeriesId id) {
  return read_collection<std::set<SeriesId>>(disk, join_path(directory, format_removal_name(id)));
}

void update_removal_record(Disk& disk, const std::string& directory, const AttemptRecord& attempt) {
  if (attempt.discarded_series.empty()) return;
  capture_failure([&] {
    std::set<SeriesId> absent_ids = attempt.discarded_series;
    for (const std::string& name : disk.list_directory(directory)) {
      if (const std::optional<SeriesId> id = parse_series_name(name)) absent_ids.erase(*id);
    }
    std::set<SeriesId> removed_ids = read_removal_record(disk, directory, attempt.series);
    if (std::ranges::includes(removed_ids, absent_ids)) return;
    removed_ids.merge(absent_ids);
    disk.sync_directory(directory);
    disk.write_file(join_path(directory, format_removal_name(attempt.series)), encode(removed_ids),
                    Durability::kDurable);
    disk.sync_directory(directory);
  });
}

DiscardTimes read_discard_times(Disk& disk, const std::string& series_path) {
  return read_collection<DiscardTimes>(disk, join_path(series_path, kDiscardTimesFileName));
}

void update_discard_times(Disk& disk, const std::string& series_path, const DiscardTimes& times) {
  if (times.empty() || read_discard_times(disk, series_path) == times) return;
  capture_failure([&] {
    disk.write_file(join_path(series_path, kDiscardTimesFileName), encode(times), Durability::kDurable);
    disk.sync_directory(series_path);
  });
}

}  // namespace libra::storage
