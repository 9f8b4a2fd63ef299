// Checks the stored files of a checkpoint against its commit record, several at a time.
#pragma once

#include "storage/block_reader.h"
#include "storage/environment.h"

namespace libra::storage {

struct StoredCopy {
  FileId file;
  std::string checkpoint_path;
  bool is_in_own_directory = false;
  Outcome damage;
};

class CopyVerifier {
 public:
  // Gets the copies in their original order, with their damage.
  using ResultHandler = std::function<void(std::vector<StoredCopy>)>;

  // It skips the files in `verified_files`, and adds the intact ones.
  CopyVerifier(const Environment& environment, VerifiedFiles& verified_files)
      : environment_(environment), verified_files_(verified_files) {}

  // `checkpoint` stays valid until `handler` runs, which is never from this call.
  void start(const CommitRecord& checkpoint, std::vector<StoredCopy> copies, ResultHandler handler);
  // Reads nothing more. The handler still runs, and its copies lack the damage of the unread files.
  void cancel();

 private:
  struct OpenCopy {
    StoredCopy* copy;
    BlockReader reader;
    std::int64_t modification_time;
  };

  std::string get_path(const StoredCopy& copy) const;
  void open_next_copies();
  void read_next_blocks();
  void report_copies();

  const Environment& environment_;
  VerifiedFiles& verified_files_;
  const CommitRecord* checkpoint_ = nullptr;
  std::vector<StoredCopy> copies_;
  std::size_t next_index_ = 0;  // of the first copy that has not been opened
  int thread_count_ = 1;
  std::vector<OpenCopy> open_copies_;
  ResultHandler handler_;
};

}  // namespace libra::storage
