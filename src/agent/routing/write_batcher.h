#pragma once

#include <sched.h>

#include "base/clock.h"
#include "transport/node_segment.h"

namespace libra {

// Delays the data thread's writes until the node's ranks have all begun to wait, so that their faces for one node leave
// in one write. It applies only if they share cores with the agent: they then send one after the other, and every
// packet costs them processor time (journal/network-path.md).
class WriteBatcher {
 public:
  explicit WriteBatcher(const NodeSegment& segment) : segment_(segment) {}

  // `collect_packets()` queues the ranks' new packets and returns whether the queues have capacity for more.
  template <typename Collect>
  void complete_batch(const Collect& collect_packets) {
    if (const std::uint32_t generation = segment_.get_host_generation(); generation != host_generation_) {
      host_generation_ = generation;
      resume_time_ = segment_.get_host_policy().waiting.is_oversubscribed ? TimePoint::min() : TimePoint::max();
    }
    const TimePoint start = Clock::now();
    if (start < resume_time_) return;
    for (bool is_complete = are_ranks_waiting(); collect_packets() && !is_complete; is_complete = are_ranks_waiting()) {
      ::sched_yield();
      if (const TimePoint now = Clock::now(); now - start >= kMaxDelay && !are_ranks_waiting()) {
        // A rank is computing, and others must not pay the delay for each message.
        resume_time_ = now + kSuspension;
        collect_packets();
        return;
      }
    }
  }

 private:
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(1);
  static constexpr Duration kSuspension = std::chrono::milliseconds(20);

  bool are_ranks_waiting() const {
    for (int endpoint = 0; endpoint < segment_.get_local_rank_count(); ++endpoint) {
      const Doorbell& doorbell = segment_.get_doorbell(endpoint);
      if (doorbell.is_sleeping.load() == 0 && !doorbell.is_yielding.load()) return false;
    }
    return true;
  }

  const NodeSegment& segment_;
  std::uint32_t host_generation_ = 0;
  TimePoint resume_time_;
};

}  // namespace libra
