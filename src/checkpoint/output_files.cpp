#include "checkpoint/output_files.h"

#include <algorithm>
#include <array>
#include <filesystem>

#include "checkpoint/dataset_files.h"
#include "checkpoint/open_files.h"
#include "checkpoint/unflushable_buffer.h"
#include "file_journal/rank_journal.h"

namespace libra {
namespace {

// The paths of the references are relative to the root directory.
const char* const kRootDirectory = "";
constexpr std::array<std::string_view, 8> kCompressedSuffixes{".gz",  ".tgz", ".bz2", ".xz",
                                                              ".zst", ".lz4", ".zip", ".npz"};

void check_is_uncompressed(const FileReference& reference) {
  if (std::ranges::any_of(kCompressedSuffixes, [&](auto suffix) { return reference.path.ends_with(suffix); }))
    throw_unflushable_buffer('/' + reference.path, "its compressor holds data until the file is closed", "close it");
}

std::vector<storage::FilePatch> create_patches(PendingFiles pending_files,
                                               const std::vector<FileReference>& references) {
  std::vector<storage::FilePatch> patches;
  for (const FileReference& reference : references) {
    const auto pending = pending_files.extract(reference.inode);
    if (!pending) continue;
    storage::FilePatch& patch =
        patches.emplace_back(storage::FilePatch{'/' + reference.path, pending.mapped().file_size});
    for (PendingWrite& write : pending.mapped().writes) patch.writes.emplace_back(write.offset, std::move(write.bytes));
  }
  return patches;
}

}  // namespace

void OutputFiles::flush_buffers(const std::string& rank_directory) {
  flush_failure_ = storage::capture_failure([&] { flush_or_throw(rank_directory); });
}

void OutputFiles::flush_or_throw(const std::string& rank_directory) {
  std::error_code code;
  rank_directory_prefix_ = std::filesystem::canonical(rank_directory, code) / "";
  std::vector<FileReference> references = list_written_references();
  std::vector<FileReference> checked_references = references;
  std::erase_if(checked_references, [this](const FileReference& reference) {
    return !is_in_rank_directory('/' + reference.path) && file_journal::is_excluded_from_rollback('/' + reference.path);
  });
  std::ranges::for_each(checked_references, check_is_uncompressed);
  flush_datasets_for_save(checked_references, has_lost_data_);
  std::erase_if(references, [this](const auto& reference) { return is_in_rank_directory('/' + reference.path); });
  open_paths_.clear();
  for (const FileReference& reference : references) open_paths_.insert('/' + reference.path);
  append_standard_streams(references);
  const FlushResults python_results = flush_python_files(references, has_lost_data_);
  OpenFileSummary summary = OpenFiles(kRootDirectory, references, has_lost_data_).prepare_save(python_results);
  patches_ = create_patches(std::move(summary.pending_files), references);
  if (has_lost_data_)
    throw_error(ErrorClass::kIo, "a file may have lost data when an earlier flush failed; restore a checkpoint");
}

SavedOutput OutputFiles::prepare_save() {
  if (flush_failure_) flush_failure_->rethrow();
  read_journal();
  SavedOutput output{tracker_.start_sync(), tracker_.create_section(std::move(patches_))};
  output.warning = tracker_.take_warning(output.section.get_record());
  return output;
}

void OutputFiles::read_journal() {
  file_journal::FileAccesses accesses = file_journal::read_rank_accesses(journal_position_);
  if (!file_journal::is_journal_active()) accesses.written_paths = open_paths_;
  accesses.written_paths.merge(accesses.changed_names);
  std::erase_if(accesses.written_paths, std::bind_front(&OutputFiles::is_in_rank_directory, this));
  storage::PathUses uses{std::move(accesses.input_paths), std::move(accesses.written_paths), open_paths_};
  uses.is_complete = accesses.is_complete;
  uses.apply_exclusions(file_journal::is_excluded_from_rollback);
  tracker_.add_uses(uses);
}

bool OutputFiles::is_in_rank_directory(const std::string& path) const {
  return !rank_directory_prefix_.empty() && path.starts_with(rank_directory_prefix_);
}

}  // namespace libra
