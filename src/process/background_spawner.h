// Starts child processes from a thread of its own, since finding and executing a program can wait for a file server.
// The children get their parent death signal when this object is destroyed.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "network/event_loop.h"
#include "process/spawn.h"

namespace libra {

class BackgroundSpawner {
 public:
  // `pid` is 0 if there is an `error`. The child may have been reaped already.
  using Handler = std::function<void(pid_t pid, const std::string& error)>;

  explicit BackgroundSpawner(EventLoop& loop);
  ~BackgroundSpawner();

  // `create_options` runs on the thread and may throw Error. `on_done` runs on the loop. One request is open at a time.
  void spawn(std::function<SpawnOptions()> create_options, Handler on_done);
  // The handler of the open request does not run, and its child is killed or never starts.
  void cancel_request();

 private:
  EventLoop& loop_;
  std::shared_ptr<std::atomic<bool>> is_cancelled_;  // of the open request
  EventLoop thread_loop_;
  std::jthread thread_;
};

}  // namespace libra
