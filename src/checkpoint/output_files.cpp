#include "checkpoint/output_files.h"

#include <algorithm>
#include <array>
#include <filesystem>

#include "checkpoint/dataset_files.h"
#include "checkpoint/open_files.h"
#include "checkpoint/unflushable_buffer.h"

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

}  // namespace

void OutputFiles::flush_buffers(const std::string& rank_directory) {
  flush_failure_ = storage::capture_failure([&] { flush_or_throw(rank_directory); });
}

void OutputFiles::flush_or_throw(const std::string& rank_directory) {
  std::vector<FileReference> references = list_written_references();
  std::ranges::for_each(references, check_is_uncompressed);
  flush_datasets_for_save(references, has_lost_data_);
  std::error_code code;
  const std::string prefix = std::filesystem::canonical(rank_directory, code) / "";
  std::erase_if(references, [&](const auto& reference) { return !code && ('/' + reference.path).starts_with(prefix); });
  open_paths_.clear();
  for (const FileReference& reference : references) open_paths_.push_back('/' + reference.path);
  append_standard_streams(references);
  const FlushResults python_results = flush_python_files(references, has_lost_data_);
  OpenFiles(kRootDirectory, std::move(references), has_lost_data_).flush_buffers(python_results);
  if (has_lost_data_)
    throw_error(ErrorClass::kIo, "a file may have lost data when an earlier flush failed; restore a checkpoint");
}

std::vector<std::string> OutputFiles::list_unsynced_paths() const {
  if (flush_failure_) flush_failure_->rethrow();
  return open_paths_;
}

}  // namespace libra
