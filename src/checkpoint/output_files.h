// What a rank writes outside its own directory: regular files anywhere, and stdout and stderr.
#pragma once

#include "storage/failure.h"
#include "storage/output_tracker.h"

namespace libra {

struct SavedOutput {
  std::vector<std::string> unsynced_paths;
  storage::OutputSection section;
  std::string warning;
};

class OutputFiles {
 public:
  OutputFiles(storage::CarryPolicy policy, storage::OutputHistory history)
      : tracker_(std::move(policy), std::move(history)) {}

  // Passes the buffers of these files to the kernel, and those of HDF5 and NetCDF also inside `rank_directory`. Call it
  // without the library lock, since an interpreter has a lock of its own and a parallel I/O library calls MPI.
  void flush_buffers(const std::string& rank_directory);
  // Throws the error of the last flush.
  SavedOutput prepare_save();
  void handle_confirmation() { tracker_.handle_confirmation(); }
  // Notes the inputs that the program has read so far, before anyone edits them.
  void handle_restore_call() { read_journal(); }
  void handle_rollback() { has_lost_data_ = false; }

 private:
  void flush_or_throw(const std::string& rank_directory);
  void read_journal();
  bool is_in_rank_directory(const std::string& path) const;

  storage::OutputTracker tracker_;
  std::uint64_t journal_position_ = 0;
  bool has_lost_data_ = false;  // since the last restore
  // These are set by the last flush.
  storage::Outcome flush_failure_;
  std::string rank_directory_prefix_;
  std::set<std::string> open_paths_;
  std::vector<storage::FilePatch> patches_;
};

}  // namespace libra
