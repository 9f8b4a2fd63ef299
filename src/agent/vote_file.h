#pragma once

#include <functional>
#include <string>
#include <thread>

#include "base/bytes.h"
#include "network/event_loop.h"
#include "storage/failure.h"

namespace libra {

// The durable copy of membership's vote record. A thread writes it, so that a slow disk never delays heartbeats.
class VoteFile {
 public:
  // With `is_stale`, an earlier record of this process could be neither replaced nor removed. It must then not vote
  // again, since a successor would continue from that record.
  using WriteHandler = std::function<void(const storage::Outcome& failure, bool is_stale)>;

  VoteFile(EventLoop& loop, const std::string& node_directory)
      : loop_(loop), directory_(node_directory), path_(node_directory + "/vote") {}

  // Returns an empty record if the file is missing, unreadable or damaged.
  Bytes read_record() const;
  // Replaces the record or, on an error, removes it. Then runs `on_done` on the loop.
  void write_record(Bytes record, WriteHandler on_done);

 private:
  void replace_file(const Bytes& record) const;

  EventLoop& loop_;
  std::string directory_;
  std::string path_;
  bool has_written_ = false;  // belongs to the writer
  std::jthread writer_;
};

}  // namespace libra
