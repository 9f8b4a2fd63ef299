// Follows the files that a rank uses outside its own directory, and derives from them what each save must sync and what
// its output section holds. It runs in the rank for the program's own saves, and in the agent for images.
#pragma once

#include "storage/output_record.h"

namespace libra::storage {

// The bytes of host files that one rank's section carries. Every save stores them again.
inline constexpr std::uint64_t kMaxCarriedByteCount = 256 * kMiB;

// Which of a host's own file systems can be lost while the checkpoint survives.
struct CarryPolicy {
  bool carries_disk_files = false;
  bool carries_memory_files = false;

  LIBRA_FIELDS(carries_disk_files, carries_memory_files)
};

// What each section takes over from the previous one; see OutputRecord.
struct OutputHistory {
  std::set<std::string> host_paths;
  InputRecord inputs;

  LIBRA_FIELDS(host_paths, inputs)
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
  explicit OutputSection(OutputRecord record);

  const OutputRecord& get_record() const { return record_; }
  // 0 if there is nothing to store.
  std::uint64_t get_byte_count() const { return byte_count_; }
  // Fills `output`, which has that size. Throws if a file cannot be read, unless the rank had finished with it and it
  // is gone.
  void copy_bytes(MutableByteView output) const;

 private:
  OutputRecord record_;
  std::size_t header_size_ = 0;
  std::uint64_t byte_count_ = 0;
};

class OutputTracker {
 public:
  // `history` is from the section that this attempt has started from.
  OutputTracker(CarryPolicy policy, OutputHistory history) : policy_(policy), history_(std::move(history)) {}

  // Takes the uses since the previous call.
  void add_uses(const PathUses& uses);
  // Returns what must be durable before the save that starts now is confirmed. A name that is gone yields its
  // directory.
  std::vector<std::string> start_sync();
  OutputSection create_section(std::vector<FilePatch> patches = {});
  // The last save has been confirmed.
  void handle_confirmation() { syncing_paths_.clear(); }
  // Returns a warning once for each file that a section could not carry, or an empty text.
  std::string take_warning(const OutputRecord& record);

 private:
  bool should_carry(const std::string& path) const;
  void follow_renamed_directories(const std::set<std::string>& changed_paths);

  CarryPolicy policy_;
  OutputHistory history_;
  std::set<std::string> unsynced_paths_;
  std::set<std::string> syncing_paths_;  // of the saves since the last confirmation
  std::set<std::string> open_paths_;
  std::set<std::string> reported_paths_;
};

}  // namespace libra::storage
