// Follows the files that a rank uses outside its own directory, and derives from them what each save must sync and what
// its output section holds. It runs in the rank for the program's own saves, and in the agent for images.
#pragma once

#include "storage/file_snapshots.h"

namespace libra::storage {

// The bytes of host files that one rank's save copies into memory. The further ones get snapshots.
inline constexpr std::uint64_t kMaxCopiedByteCount = 256 * kMiB;

// Which of a host's own file systems can be lost while the checkpoint survives.
struct CarryPolicy {
  bool carries_disk_files = false;
  bool carries_memory_files = false;
  std::string snapshot_directory;  // see FileSnapshots

  LIBRA_FIELDS(carries_disk_files, carries_memory_files, snapshot_directory)
};

// What each section takes over from the previous one; see OutputRecord.
struct OutputHistory {
  std::set<std::string> host_paths;
  InputRecord inputs;
  std::map<std::string, RemovedPath> removed_paths;

  LIBRA_FIELDS(host_paths, inputs, removed_paths)
};

// Absolute paths, which need not exist any more.
struct PathUses {
  std::set<std::string> read_paths;
  std::set<std::string> changed_paths;   // written, created, renamed or deleted
  std::set<std::string> open_paths;      // for writing, now; gfortran opens its inputs like that too
  std::set<std::string> excluded_paths;  // of the first two; they are only synced
  bool is_complete = true;               // otherwise the whole host is synced

  void apply_exclusions(const std::function<bool(const std::string& path)>& is_excluded);
};

class OutputSection {
 public:
  // `snapshot_paths` is by the path of a carried file.
  explicit OutputSection(OutputRecord record, std::map<std::string, std::string> snapshot_paths = {});

  const OutputRecord& get_record() const { return record_; }
  // 0 if there is nothing to store.
  std::uint64_t get_byte_count() const { return byte_count_; }
  // Without the snapshots.
  std::uint64_t get_copied_byte_count() const { return copied_byte_count_; }
  // Their offsets count from `section_offset`.
  std::vector<SnapshotInsertion> list_snapshots(std::uint64_t section_offset) const;
  // Fills `output` with the copied bytes. Throws if a file cannot be read, unless the rank had finished with it and it
  // is gone.
  void copy_bytes(MutableByteView output) const;

 private:
  OutputRecord record_;
  std::map<std::string, std::string> snapshot_paths_;
  std::size_t header_size_ = 0;
  std::uint64_t byte_count_ = 0;
  std::uint64_t copied_byte_count_ = 0;
};

enum class SnapshotMode : std::uint8_t {
  kNone,
  kRunningRanks,
  kFrozenRanks,  // so one rank's snapshot of a file has the writes of all
};

class OutputTracker {
 public:
  // `history` is from the section that this attempt has started from.
  OutputTracker(CarryPolicy policy, OutputHistory history)
      : policy_(std::move(policy)), history_(std::move(history)), snapshots_(policy_.snapshot_directory) {}

  // Takes the uses since the previous call.
  void add_uses(const PathUses& uses);
  // Returns what must be durable before the save that starts now is confirmed. A name that is gone yields its
  // directory.
  std::vector<std::string> start_sync();
  OutputSection create_section(std::vector<FilePatch> patches = {}, SnapshotMode mode = SnapshotMode::kRunningRanks,
                               std::uint64_t max_copied_byte_count = kMaxCopiedByteCount);
  // The last save has been confirmed.
  void handle_confirmation() { syncing_paths_.clear(); }
  // Returns a warning once for each file that a section could not carry, or an empty text.
  std::string take_warning(const OutputRecord& record);

 private:
  bool should_carry(const std::string& path) const;
  std::map<std::string, std::string> update_snapshots(std::map<std::string, HostFile>& files, SnapshotMode mode);
  void add_changed_path(const std::string& path);
  void update_removed_paths();
  void follow_renamed_directories(const std::set<std::string>& changed_paths);

  CarryPolicy policy_;
  OutputHistory history_;
  FileSnapshots snapshots_;
  std::set<std::string> unsynced_paths_;
  std::set<std::string> syncing_paths_;  // of the saves since the last confirmation
  std::set<std::string> open_paths_;
  std::set<std::string> reported_paths_;
};

}  // namespace libra::storage
