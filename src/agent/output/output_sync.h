// Makes what the ranks of this node have written before a save durable: their files, and the lines of their stdout and
// stderr, which the launcher must have written and synced. The save is confirmed only afterwards.
#pragma once

#include <mutex>

#include "agent/ranks/rank_processes.h"
#include "network/event_loop.h"
#include "storage/failure.h"

namespace libra {

class OutputSync {
 public:
  using Handler = std::function<void(const storage::Outcome&)>;

  OutputSync(EventLoop& loop, std::function<void(const OutputSyncMarker&)> send_marker);
  // It does not wait for a file system that hangs.
  ~OutputSync();

  // `paths` are absolute. `on_synced` runs on the loop, unless a later call or cancel() comes first.
  void start(RankProcesses& processes, std::set<std::string> paths, Handler on_synced);
  void cancel() { on_synced_ = nullptr; }
  void handle_launcher_reply(const OutputSyncMarker& marker);

 private:
  // Lets other threads, which may outlive this object, run tasks on the loop.
  struct TaskPoster {
    std::mutex mutex;
    EventLoop* loop = nullptr;

    void post_task(std::function<void()> task);
  };

  void handle_lines_forwarded(std::uint64_t sync_id, bool has_written);
  void finish_if_complete();

  std::shared_ptr<TaskPoster> poster_ = std::make_shared<TaskPoster>();
  std::function<void(const OutputSyncMarker&)> send_marker_;
  Handler on_synced_;
  // Each is the id of the last sync that has reached that stage.
  std::uint64_t started_id_ = 0;
  std::uint64_t forwarded_id_ = 0;
  std::uint64_t marked_id_ = 0;
  std::uint64_t answered_id_ = 0;
  std::optional<storage::Outcome> file_outcome_;
};

}  // namespace libra
