#include "agent/output/abandoned_changes.h"

#include <fcntl.h>
#include <sys/file.h>

#include "process/environment.h"
#include "storage/failure.h"
#include "storage/host_files.h"

namespace libra {
namespace {

using file_journal::RootDirectory;

bool ends_with_abandoned_interval(const RootDirectory& root, const file_journal::RollbackOptions& options,
                                  const std::set<std::uint32_t>& continued_generations) {
  const std::set<file_journal::Interval> intervals = root.list_entries(file_journal::kIntervalPrefix);
  if (intervals.empty()) return false;
  const file_journal::Interval last = *intervals.rbegin();
  return last.generation < options.generation && !continued_generations.contains(last.generation) &&
         !options.history.includes(last);
}

}  // namespace

// Every rollback has covered the shared file systems. Several agents may share a host, so each locks the root.
std::vector<std::string> undo_abandoned_changes(const file_journal::RollbackOptions& options,
                                                const std::set<std::uint32_t>& continued_generations) {
  std::vector<std::string> lines;
  const auto undo_root = [&](const std::string& path) {
    if (storage::classify_file_system(path) == storage::FileSystemKind::kShared) return;
    const file_journal::File directory(path, O_RDONLY | O_DIRECTORY);
    TEMP_FAILURE_RETRY(::flock(directory.get_descriptor(), LOCK_EX));
    const RootDirectory root(path);
    if (!ends_with_abandoned_interval(root, options, continued_generations)) return;
    const file_journal::RollbackResult result = file_journal::Rollback(root, options).apply();
    if (result.removed_directory.empty()) return;
    lines.push_back(format_text("rolled back what an abandoned attempt wrote on {}; what that removed is in {}",
                                get_host_name(), result.removed_directory));
  };
  const auto run_or_warn = [&](const auto& operation) {
    if (const storage::Outcome failure = storage::capture_failure(operation))
      lines.push_back(
          format_text("warning: {} keeps what an abandoned attempt wrote: {}", get_host_name(), failure->text));
  };
  std::vector<RootDirectory> roots;
  run_or_warn([&] { roots = find_roots(options.job); });
  for (const RootDirectory& root : roots) run_or_warn([&] { undo_root(root.get_path()); });
  return lines;
}

}  // namespace libra
