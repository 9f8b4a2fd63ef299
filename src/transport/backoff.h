#pragma once

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "base/pause.h"
#include "transport/node_segment.h"

namespace libra {

// Paces a polling loop that finds nothing to do: it spins, then yields the core, then tells the caller to sleep.
// It never spins when processes outnumber cores. If they outnumber them by far and wait for other hosts, it sleeps at
// once, because polling takes the core from the network. journal/waiting.md has the measurements.
class Backoff {
 public:
  static constexpr Duration kMaxSleepTimeout = std::chrono::milliseconds(500);

  explicit Backoff(const NodeSegment& segment) : segment_(segment) { adopt_host_policy(); }
  explicit Backoff(NodeSegment&&) = delete;

  void reset() { idle_count_ = untimed_yield_count_ = 0; }

  // Spins briefly and returns true, until the spinning phase is over.
  bool try_spin() {
    if (idle_count_ >= spin_count_) return false;
    ++idle_count_;
    pause_processor();
    return true;
  }

  // The first yields of an oversubscribed job on one node. Each page that a process touches after a context switch
  // costs a TLB miss, so they skip the clock and everything that depends on it.
  bool try_yield_untimed() {
    if (untimed_yield_count_ >= max_untimed_yield_count_) return false;
    ++untimed_yield_count_;
    ::sched_yield();
    return true;
  }

  // Yields the core and returns true, until the yielding phase is over.
  bool try_yield(TimePoint now) {
    if (idle_count_ == spin_count_) {
      if (host_generation_ != segment_.get_host_generation()) adopt_host_policy();
      idle_count_ = spin_count_ + 1;
      idle_start_ = now;
      sleep_timeout_ = kFirstSleepTimeout;
    }
    if (now - idle_start_ >= yield_duration_) return false;
    if (now < contention_end_) return now - idle_start_ < kContendedSpinDuration;
    const long switch_count = now < repetition_deadline_ ? count_context_switches() : 0;
    ::sched_yield();
    if (has_own_core_) detect_contention(now, switch_count);
    return true;
  }

  // The timeouts double, so that a lost wake-up costs little and an idle process wakes rarely.
  Duration take_sleep_timeout() {
    return std::exchange(sleep_timeout_, std::min(2 * sleep_timeout_, kMaxSleepTimeout));
  }

 private:
  static constexpr int kSpinCount = 500;
  static constexpr int kUntimedYieldCount = 8;
  static constexpr Duration kYieldDuration = std::chrono::milliseconds(2);
  static constexpr Duration kDedicatedYieldDuration = std::chrono::milliseconds(20);
  static constexpr Duration kSlowNetworkYieldDuration = std::chrono::microseconds(50);
  static constexpr Duration kMinTimeSlice = std::chrono::microseconds(500);
  static constexpr Duration kMaxSlowYieldInterval = std::chrono::milliseconds(10);
  static constexpr Duration kContentionDuration = std::chrono::milliseconds(200);
  static constexpr Duration kContendedSpinDuration = std::chrono::microseconds(50);
  static constexpr Duration kFirstSleepTimeout = std::chrono::milliseconds(4);

  static Duration select_yield_duration(const WaitPolicy& policy) {
    // A core that goes idle is slow to wake, and a hypervisor may move it away from its partner's cache.
    if (!policy.is_oversubscribed && policy.is_only_node_in_job) return kDedicatedYieldDuration;
    if (policy.is_overloaded_cluster_host) return Duration();
    return policy.has_slow_network ? kSlowNetworkYieldDuration : kYieldDuration;
  }

  static long count_context_switches() {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nivcsw;
  }

  // A yield gives a busy process on this core a whole time slice, whereas a sleeper preempts it when it wakes. A yield
  // that is slow without a context switch has lost its time to a hypervisor, and sleeping does not help with that.
  void detect_contention(TimePoint yield_time, long switch_count) {
    const TimePoint now = Clock::now();
    if (now - yield_time < kMinTimeSlice) return;
    if (yield_time < repetition_deadline_ && count_context_switches() != switch_count)
      contention_end_ = now + kContentionDuration;
    repetition_deadline_ = now + kMaxSlowYieldInterval;
  }

  void adopt_host_policy() {
    host_generation_ = segment_.get_host_generation();
    const WaitPolicy policy = segment_.get_host_policy().waiting;
    spin_count_ = policy.is_oversubscribed ? 0 : kSpinCount;
    max_untimed_yield_count_ = policy.is_oversubscribed && policy.is_only_node_in_job ? kUntimedYieldCount : 0;
    has_own_core_ = !policy.is_oversubscribed || policy.busy_process_count <= policy.usable_core_count;
    yield_duration_ = select_yield_duration(policy);
  }

  const NodeSegment& segment_;
  std::uint32_t host_generation_ = 0;
  bool has_own_core_ = false;
  int spin_count_ = 0;
  int max_untimed_yield_count_ = 0;
  Duration yield_duration_{};
  int idle_count_ = 0;
  int untimed_yield_count_ = 0;
  TimePoint idle_start_;
  TimePoint repetition_deadline_;  // a slow yield before it is the second one
  TimePoint contention_end_;
  Duration sleep_timeout_ = kFirstSleepTimeout;
};

}  // namespace libra
