// The life of a rank's libfabric endpoint (journal/fabric.md).
//
// A provider's descriptors, threads and device memory cannot be saved. So the endpoint is closed and libfabric is
// unloaded before each image. A thread opens the next one, with the settings of the
// present host, while the links use TCP.
#pragma once

#include <atomic>
#include <condition_variable>

#include "fabric/stream_set.h"
#include "image/renewal.h"
#include "transport/recursive_mutex.h"

namespace libra {

class RankFabric {
 public:
  // `mutex` guards `loop` and its links. Every method but start requires it, and the handlers run with it. An empty
  // text for on_error means that the host has no provider.
  RankFabric(RecursiveMutex& mutex, EventLoop& loop, fabric::StreamSet::Handlers handlers, bool takes_images);

  // The object must then live until the process exits, and be its only one. If the thread cannot start, the links stay
  // on TCP.
  void start();
  fabric::StreamSet& get_streams() { return streams_; }
  // From the agent: once at the start, and after each restore.
  void handle_settings(const fabric::EndpointSettings& settings);
  bool is_starting() const { return should_open_ || is_changing_; }

 private:
  using Lock = std::unique_lock<RecursiveMutex>;

  [[noreturn]] void run_thread();
  void open_endpoint(Lock& lock);
  void close_endpoint(Lock lock);
  void destroy_endpoint(std::unique_ptr<fabric::Endpoint> endpoint);
  void resume();
  static void handle_exit();

  RecursiveMutex& mutex_;
  const std::function<void(const std::string& text)> on_error_;
  const bool takes_images_;
  fabric::StreamSet streams_;
  std::condition_variable_any condition_;
  fabric::EndpointSettings settings_;
  std::atomic<bool> has_settings_ = false;
  bool should_open_ = true;
  bool is_changing_ = false;  // while a thread opens or closes the endpoint, without the lock
  std::atomic<int> suspension_count_ = 0;
  Duration open_duration_{};
  TimePoint next_open_time_;
  std::unique_ptr<std::byte[]> last_heap_block_;  // follows the provider's pools; see destroy_endpoint
  bool has_opened_ = false;
  Renewal renewal_;
};

}  // namespace libra
