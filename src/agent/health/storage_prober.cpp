#include "agent/health/storage_prober.h"

#include <ctime>

namespace libra {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);

}  // namespace

StorageProber::StorageProber(EventLoop& loop, storage::Disk& disk, const std::string& node_directory)
    : loop_(loop), disk_(disk), path_(storage::join_path(node_directory, storage::kProbeFileName)) {}

storage::Outcome StorageProber::probe_disk() {
  const storage::Outcome failure = storage::capture_failure([&] {
    disk_.write_file(path_, encode(std::int64_t{std::time(nullptr)}), storage::Durability::kDurable);
    disk_.remove_path(path_);
  });
  return failure && failure->error_class != ErrorClass::kNoSpace ? failure : std::nullopt;
}

void StorageProber::handle_disk_activity(int local_index, bool is_active) {
  if (is_active) {
    ranks_in_disk_io_.insert(local_index);
    if (!timer_) timer_.emplace(loop_, kProbeInterval, [this](Duration) { probe_disk(); });
  } else if (ranks_in_disk_io_.erase(local_index) > 0 && ranks_in_disk_io_.empty()) {
    timer_.reset();
  }
}

}  // namespace libra
