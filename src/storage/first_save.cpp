#include "storage/first_save.h"

#include <algorithm>

#include "storage/failure.h"
#include "storage/records.h"

namespace libra::storage {
namespace {

// Returns the name under which a save publishes the temporary file `name`.
std::optional<std::string> get_published_name(const std::string& name) {
  if (!name.ends_with(kTemporarySuffix)) return std::nullopt;
  std::string published_name = name.substr(0, name.rfind(kTemporarySuffix));
  if (published_name != kCommitFileName && !parse_shard_name(published_name)) return std::nullopt;
  return published_name;
}

}  // namespace

// A temporary shard of a later save has a namesake in the first checkpoint. A temporary commit record of a later save
// follows the directory of its checkpoint.
std::optional<std::string> find_unpublished_first_save_file(Disk& disk, const std::string& series_path,
                                                            Generation generation) {
  std::optional<std::string> result;
  capture_failure([&] {
    const std::string attempt_path = join_path(series_path, format_attempt_name(generation));
    const std::unique_ptr<ReadableFile> record = disk.open_file(join_path(attempt_path, kAttemptFileName));
    if (read_frame_body(*record, AttemptRecord::kMagic).format_version != 1) return;
    const Version first_version = compose_version(generation, 1);
    for (const std::string& name : disk.list_directory(series_path)) {
      const Version version = parse_checkpoint_name(name).value_or(0);
      if (get_generation(version) == generation && version > first_version) return;
    }
    const std::vector<std::string> published_names =
        disk.list_directory(join_path(series_path, format_checkpoint_name(first_version)));
    for (const std::string& name : disk.list_directory(attempt_path)) {
      const std::optional<std::string> published_name = get_published_name(name);
      if (published_name && std::ranges::count(published_names, *published_name) == 0)
        result = join_path(attempt_path, name);
    }
  });
  return result;
}

}  // namespace libra::storage
