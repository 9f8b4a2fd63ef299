#pragma once

#include <functional>
#include <string>
#include <thread>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "membership/job.h"
#include "network/event_loop.h"
#include "storage/failure.h"

namespace libra {

// The durable copy of membership's vote record. A thread writes it, so that a slow disk never delays heartbeats.
//
// The file names its own directory, inode and creation time, so a copy or a restored backup gives no vote. Its writer
// keeps it locked, so that no other process continues that vote while the writer lives, and no new job replaces it.
class VoteFile {
 public:
  // With `is_stale`, an earlier record of this process could be neither replaced nor removed. It must then not vote
  // again, since a successor would continue from that record.
  using WriteHandler = std::function<void(const storage::Outcome& failure, bool is_stale)>;

  VoteFile(EventLoop& loop, const std::string& node_directory)
      : loop_(loop), directory_(node_directory), path_(node_directory + "/vote") {}

  // Returns an empty record if the file is missing, unreadable, damaged, a copy, or that of a live process.
  Bytes read_record() const;
  // Replaces the record or, on an error, removes it. Then runs `on_done` on the loop. Writes run in order. The record
  // stays in memory only if the file belongs to another process in this `role`.
  void write_record(Bytes record, VoterRole role, WriteHandler on_done);

 private:
  bool is_used_by_other_process() const;
  bool should_write(VoterRole role) const;
  void replace_file(const Bytes& record);
  Bytes compute_identity(const std::string& path) const;

  EventLoop& loop_;
  std::string directory_;
  std::string path_;
  // These belong to the writer.
  bool has_written_ = false;
  FileDescriptor lock_;
  Bytes own_identity_;
  std::jthread writer_;
};

}  // namespace libra
