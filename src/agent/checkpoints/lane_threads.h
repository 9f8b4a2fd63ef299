// The threads and links of the lanes of one attempt (storage/lane_group.h). Use it on the storage thread.
#pragma once

#include <atomic>
#include <deque>

#include "agent/checkpoints/storage_transport.h"
#include "agent/checkpoints/thread_limiter.h"

namespace libra {

class LaneThreads final : public storage::LaneProvider {
 public:
  static constexpr int kMaxLaneCount = WorkerPool::kMaxThreadCount;

  LaneThreads(EventLoop& storage_loop, LinkSetConfig links);
  ~LaneThreads() override { stop(); }

  std::optional<Transport> start_lane(MessageHandler handler) override;
  int get_thread_limit() const override { return limiter_.get_limit(); }
  // At most this many lanes run at once, and the others wait for their turn.
  void set_thread_limit(int thread_count) { limiter_.set_limit(thread_count); }
  // Waits for the current task of each lane, and closes its links. No later task runs.
  void stop();

 private:
  struct Lane {
    Lane(LinkSetConfig links, MessageHandler handler)
        : transport(loop, std::move(links), 1, {std::move(handler), [](int) {}}) {}

    EventLoop loop;
    StorageTransport transport;
    std::atomic<std::uint32_t> turn_counter = 0;  // odd during a turn
    std::uint32_t observed_turn_counter = 0;      // by the storage thread
    std::jthread thread;
  };

  void run_lane(Lane& lane);
  void run_turn(Lane& lane);
  void wait_for_stalled_lanes();

  EventLoop& storage_loop_;
  LinkSetConfig links_;
  ThreadLimiter limiter_{kMaxLaneCount};
  std::atomic<bool> is_stopped_ = false;
  Timer stall_timer_;
  std::deque<Lane> lanes_;
};

}  // namespace libra
