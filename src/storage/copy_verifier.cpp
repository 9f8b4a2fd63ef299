#include "storage/copy_verifier.h"

#include <algorithm>

namespace libra::storage {
namespace {

// Per file and task. Nodes that rebuild shards get their replies between the tasks.
constexpr int kBlocksPerTask = 8;
// On one core, a second thread computes checksums while the first waits for the disk.
constexpr int kMinThreadCount = 2;

}  // namespace

void CopyVerifier::start(const CommitRecord& checkpoint, std::vector<StoredCopy> copies, ResultHandler handler) {
  checkpoint_ = &checkpoint;
  copies_ = std::move(copies);
  next_index_ = 0;
  handler_ = std::move(handler);
  std::uint64_t byte_count = 0;
  for (const StoredCopy& copy : copies_) byte_count += checkpoint.get_digest(copy.file).byte_count;
  const bool is_large = byte_count >= kMinParallelBlockCount * checkpoint.block_size;
  thread_count_ = is_large ? std::max(environment_.scheduler.get_thread_count(), kMinThreadCount) : 1;
  environment_.scheduler.post_task([this] { read_next_blocks(); });
}

void CopyVerifier::cancel() {
  open_copies_.clear();
  next_index_ = copies_.size();
}

std::string CopyVerifier::get_path(const StoredCopy& copy) const {
  return join_path(copy.checkpoint_path, checkpoint_->get_file_name(copy.file));
}

void CopyVerifier::open_next_copies() {
  Disk& disk = environment_.disk;
  while (std::ssize(open_copies_) < thread_count_ && next_index_ < copies_.size()) {
    StoredCopy& copy = copies_[next_index_++];
    if (verified_files_.has_file(disk, get_path(copy), checkpoint_->get_digest(copy.file),
                                 environment_.scheduler.get_time()))
      continue;
    copy.damage = capture_failure([&] {
      BlockReader reader = open_stored_file(disk, copy.checkpoint_path, *checkpoint_, copy.file);
      if (!environment_.options.trusts_stored_files)
        open_copies_.push_back({&copy, std::move(reader), disk.read_modification_time(get_path(copy))});
    });
  }
}

void CopyVerifier::read_next_blocks() {
  open_next_copies();
  if (open_copies_.empty()) return report_copies();
  environment_.scheduler.run_in_parallel(static_cast<int>(open_copies_.size()), thread_count_, [this](int index) {
    OpenCopy& open_copy = open_copies_[index];
    open_copy.copy->damage = capture_failure([&reader = open_copy.reader] {
      for (int count = 0; count < kBlocksPerTask && !reader.is_at_end(); ++count) reader.read_block();
    });
  });
  for (const auto& [copy, reader, modification_time] : open_copies_) {
    if (copy->damage || !reader.is_at_end()) continue;
    verified_files_.add_file(
        get_path(*copy), {checkpoint_->get_digest(copy->file), modification_time, environment_.scheduler.get_time()});
  }
  std::erase_if(open_copies_, [](const OpenCopy& entry) { return entry.copy->damage || entry.reader.is_at_end(); });
  environment_.scheduler.post_task([this] { read_next_blocks(); });
}

void CopyVerifier::report_copies() {
  const std::string prefix = format_text("node {}", environment_.options.get_node_number());
  for (StoredCopy& copy : copies_) copy.damage = add_prefix(std::move(copy.damage), prefix);
  std::exchange(handler_, nullptr)(std::exchange(copies_, {}));
}

}  // namespace libra::storage
