#pragma once

#include <map>

#include "process/observer_timer.h"

namespace libra {

// The files into which the ranks of one attempt copy their images. Those in memory are kept for the next image, which
// then allocates no page, but only for as long as memory is ample.
class CaptureFiles {
 public:
  // `memory_share` is this agent's fraction of the job's ranks on this machine.
  CaptureFiles(EventLoop& loop, double memory_share) : loop_(loop), memory_share_(memory_share) {}

  // Returns a file for each rank's image, whose size is at most its entry of `byte_counts`. Those that do not fit the
  // memory are in `directory`, without a name. The ranks are frozen. Throws Error.
  std::vector<FileDescriptor> open_files(const std::vector<std::uint64_t>& byte_counts, const std::string& directory);
  // Nothing uses the files until the next open_files().
  void handle_image_stored();

 private:
  void free_memory_if_scarce() const;

  EventLoop& loop_;
  double memory_share_;
  std::map<int, FileDescriptor> memory_files_;  // by local index
  std::optional<ObserverTimer> headroom_timer_;
};

}  // namespace libra
