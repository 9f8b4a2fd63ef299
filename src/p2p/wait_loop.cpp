#include "p2p/wait_loop.h"

#include <algorithm>

#include "p2p/wake_condition.h"

namespace libra {
namespace {

// A wait for more requests does not visit them all each time it stalls, which would make its cost quadratic.
constexpr std::int64_t kMaxShortWaitSize = 1024;
constexpr int kStallReportIntervalPerDuration = 8;
// A test that has found packets polls this often for the empty mailbox that an answer to the agent needs.
constexpr int kMaxPollsBeforeAnswer = 64;
// The polls of a long scan, and the consecutive idle ones that end them. Those take about as long as the scan.
constexpr std::size_t kRequestsPerPoll = 4;
constexpr std::size_t kRequestsPerIdlePoll = 32;

bool is_long(const Wait& wait) { return std::ssize(wait.requests) > kMaxShortWaitSize; }

}  // namespace

void WaitLoop::StallReports::report_if_due(TimePoint now) {
  if (loop_.thread_lock_ != nullptr && !is_listed_) {
    loop_.thread_waits_.push_back(&wait_);
    is_listed_ = true;
  }
  if (now < next_report_time_) return;
  loop_.report_stall(wait_, now, now);
  if (is_long(wait_)) next_report_time_ = now + kStallReportIntervalPerDuration * (Clock::now() - now);
}

void WaitLoop::adopt_host_policy() {
  host_generation_ = hub_.segment.get_host_generation();
  const WaitPolicy policy = hub_.segment.get_host_policy().waiting;
  is_oversubscribed_ = policy.is_oversubscribed;
  hub_.cache_pressure = CachePressure(policy);
  core_placement_.emplace(hub_.segment, hub_.connection.get_local_index());
}

bool WaitLoop::poll_repeatedly(std::size_t request_count) {
  bool has_progress = false;
  std::size_t idle_count = 0;
  for (std::size_t count = 0; count < request_count / kRequestsPerPoll; ++count) {
    if (make_progress()) {
      has_progress = true;
      idle_count = 0;
    } else if (++idle_count >= request_count / kRequestsPerIdlePoll) {
      break;
    }
  }
  return has_progress;
}

void WaitLoop::handle_failed_test(const Wait& wait, bool has_progress) {
  bool is_idle = !has_progress;
  for (int count = 0; !is_idle && count < kMaxPollsBeforeAnswer && hub_.connection.has_messages(); ++count) {
    is_idle = !make_progress();
  }
  const auto needs_report = [](const Request* request) {
    return is_pending(request) && request->needs_stall_reports();
  };
  if (hub_.receiver.has_uncleared_receives() || std::ranges::any_of(wait.requests, needs_report)) {
    const TimePoint now = Clock::now();
    report_stall(wait, now, now);
  }
  if (is_idle && hub_.receiver.awaits_senders()) hub_.run_or_fail([&] { sender_waker_.request_if_due(Clock::now()); });
  if (is_idle && has_observer_work() && hub_.connection.has_agent()) observer_->handle_idle_wait(wait);
  if (has_progress) return;
  std::atomic<std::uint32_t>& test_count = hub_.status.failed_test_count;
  test_count.store(test_count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  follow_host();
  is_oversubscribed_ ? yield_after_test(wait) : core_placement_->count_wait();
}

// A yield lasts a time slice of another rank. With one per test, a finite burst of tests would look like a stall.
void WaitLoop::yield_after_test(const Wait& wait) {
  if (polling_meter_.is_enabled() && !polling_meter_.take_yield_turn(wait.requests.size())) return;
  hub_.port.set_yielding(true);
  ::sched_yield();
  hub_.port.set_yielding(false);
}

void WaitLoop::report_stall(const Wait& wait, TimePoint now, TimePoint delay_time) {
  hub_.run_or_fail([&] {
    // Only sends act on it. A wait for thousands of receives would visit them all each time that it wakes.
    if (hub_.sender.has_pending_sends()) {
      for (Request* request : wait.requests) {
        if (is_pending(request)) request->handle_stall(delay_time);
      }
    }
    const bool is_forced = delay_time == TimePoint::max();
    if (hub_.receiver.has_uncleared_receives()) hub_.receiver.handle_clearance_stall(now, is_forced);
    if (hub_.receiver.awaits_senders()) sender_waker_.request_if_due(now);
    if (PullScheduler& pulls = hub_.receiver.get_pull_scheduler(); is_forced && pulls.has_sources()) pulls.poll(true);
  });
}

bool WaitLoop::try_yield(TimePoint now) {
  follow_host();
  core_placement_->check_if_due(now);
  hub_.port.set_yielding(true);
  const bool has_yielded = backoff_.try_yield(now);
  hub_.port.set_yielding(false);
  return has_yielded;
}

void WaitLoop::sleep(const Wait& wait) {
  Port& port = hub_.port;
  hub_.outbox.request_space_notifications();
  if (thread_lock_ != nullptr && thread_lock_->has_doorbell_sleeper()) {
    return thread_lock_->sleep_until_woken(backoff_.take_sleep_timeout());
  }
  const bool may_defer_wakeup = port.has_reliable_wakeups() && thread_lock_ == nullptr && !hub_.outbox.has_backlog() &&
                                !is_long(wait) && !hub_.receiver.get_pull_scheduler().has_sources();
  const WakeCondition condition = may_defer_wakeup ? compute_wake_condition(wait, tasks_.get_tasks()) : WakeCondition();
  port.announce_sleep(condition.message_count);
  if (make_progress()) {
    backoff_.reset();
    wake_other_threads();
  } else if (!hub_.connection.has_notification()) {
    const Duration timeout = condition.has_pending_send ? backoff_.take_sleep_timeout() : Backoff::kMaxSleepTimeout;
    const auto block = [&] { hub_.sleep(timeout); };
    thread_lock_ == nullptr ? block() : thread_lock_->sleep_on_doorbell(block);
  }
  port.cancel_sleep();
}

}  // namespace libra
