#pragma once

#include <filesystem>
#include <functional>
#include <thread>

#include "base/bytes.h"
#include "network/event_loop.h"

namespace libra {

// Creates `directory` and its missing parents durably, for this user only. Ignores errors.
void create_private_directories(const std::filesystem::path& directory);

// The durable copy of membership's vote record. A thread writes it, so that a slow disk never delays heartbeats.
class VoteFile {
 public:
  VoteFile(EventLoop& loop, const std::filesystem::path& node_directory)
      : loop_(loop), path_(node_directory / "vote") {}

  // Returns an empty record if the file is missing or unreadable.
  Bytes read_record() const;
  // Replaces the record or, on an error, removes it. Then runs `on_done` on the loop.
  void write_record(Bytes record, std::function<void()> on_done);

 private:
  EventLoop& loop_;
  std::filesystem::path path_;
  std::jthread writer_;
};

}  // namespace libra
