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
  VoteFile(EventLoop& loop, const std::string& node_directory)
      : loop_(loop), directory_(node_directory), path_(node_directory + "/vote") {}

  // Returns an empty record if the file is missing, unreadable or damaged.
  Bytes read_record() const;
  // Replaces the record or, on an error, removes it. Then runs `on_done` on the loop, with that error.
  void write_record(Bytes record, std::function<void(const storage::Outcome&)> on_done);

 private:
  void replace_file(const Bytes& record) const;

  EventLoop& loop_;
  std::string directory_;
  std::string path_;
  std::jthread writer_;
};

}  // namespace libra
