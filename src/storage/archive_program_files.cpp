// The methods of ArchiveStore for program_file_store.h.
#include "storage/archive_store.h"
#include "storage/program_file_store.h"

namespace libra::storage {
namespace {

// A damaged or missing source is skipped: a restore needs it only if the original has changed, and then names that.
void copy_intact_files(Disk& disk, const std::vector<std::string>& names, const std::string& source,
                       const std::string& temporary_path, const std::string& destination,
                       const std::function<void()>& on_progress) {
  for (const std::string& name : names) {
    std::unique_ptr<ReadableFile> file;
    if (capture_failure([&] { file = disk.open_file(join_path(source, name)); })) continue;
    ProgramFileWriter writer(disk, temporary_path);
    writer.append_file(*file, on_progress);
    const Outcome failure = capture_failure([&] { writer.publish_file(destination, name); });
    if (failure && !failure->is_damage) failure->rethrow();
  }
}

}  // namespace

void ArchiveStore::fetch_program_files(SeriesId series, const std::vector<std::string>& names,
                                       const std::string& temporary_directory, const std::string& destination) {
  copy_intact_files(disk_, names, get_program_files_path(directory_, series),
                    join_path(temporary_directory, std::string("archived-program-file") + kTemporarySuffix),
                    destination, on_progress_);
}

void ArchiveStore::store_program_files(const AttemptRecord& attempt, const std::string& node_directory,
                                       int node_index) {
  const std::string source = get_program_files_path(node_directory, attempt.series);
  const std::string destination = get_program_files_path(directory_, attempt.series);
  std::vector<std::string> names = disk_.list_directory(source);
  // A network file system may answer a listing from its cache, but not an open.
  std::erase_if(names, [&](const std::string& name) {
    on_progress_();
    return !capture_failure([&] { disk_.open_file(join_path(destination, name)); });
  });
  if (names.empty()) return;
  const std::string temporary_name = format_text("program-file-{}{}", node_index, kTemporarySuffix);
  copy_intact_files(disk_, names, source, join_path(create_attempt_directory(attempt), temporary_name), destination,
                    on_progress_);
  disk_.sync_directory(get_series_path(attempt.series));
}

}  // namespace libra::storage
