#pragma once

#include <set>

#include "process/observer_timer.h"
#include "storage/environment.h"

namespace libra {

// Probes the node's checkpoint directory: on request, and periodically while the library does disk I/O in a rank. A
// probe of a stalled disk stalls the storage thread, which the DiskWatchdog measures.
class StorageProber {
 public:
  StorageProber(EventLoop& loop, storage::Disk& disk, const std::string& node_directory);

  // Succeeds if the disk makes a small file durable, or answers that it is full.
  storage::Outcome probe_disk();
  void handle_disk_activity(int local_index, bool is_active);
  void stop_periodic_probes() { timer_.reset(); }

 private:
  EventLoop& loop_;
  storage::Disk& disk_;
  std::string path_;
  std::set<int> ranks_in_disk_io_;  // by local index
  std::optional<ObserverTimer> timer_;
};

}  // namespace libra
