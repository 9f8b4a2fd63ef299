#pragma once

#include <optional>

#include "p2p/background_progress.h"
#include "p2p/polling_meter.h"
#include "p2p/progress_request.h"
#include "p2p/task_list.h"
#include "p2p/thread_lock.h"
#include "transport/backoff.h"
#include "transport/core_placement.h"

namespace libra {

inline bool is_pending(const Request* request) { return request != nullptr && !request->is_complete(); }

// Runs the program's waits and tests: it polls, reports stalls to the protocols and the observer, yields and sleeps.
class WaitLoop {
 public:
  static constexpr std::size_t kMinLongScanSize = 256;

  WaitLoop(PacketHub& hub, TaskList& tasks) : hub_(hub), tasks_(tasks) { adopt_host_policy(); }

  void set_observer(WaitObserver& observer) { observer_ = &observer; }
  void set_thread_lock(ThreadLock& lock) { thread_lock_ = &lock; }
  const ThreadLock* get_thread_lock() const { return thread_lock_; }
  std::span<const Wait* const> get_thread_waits() const { return thread_waits_; }
  PollingMeter& get_polling_meter() { return polling_meter_; }

  void wake_other_threads() const {
    if (thread_lock_ != nullptr) thread_lock_->wake_sleepers();
  }

  // These return whether anything progressed.
  bool make_progress() {
    hub_.throw_if_failed();
    const bool has_packet_progress = hub_.poll();
    return (!tasks_.is_empty() && tasks_.advance()) || has_packet_progress;
  }
  bool make_external_wait_progress() {
    if (!is_oversubscribed_) core_placement_->count_wait();
    return make_progress();
  }
  // For a call that scans `request_count` requests. One poll per scan would make a loop of such calls quadratic.
  bool make_scan_progress(std::size_t request_count) {
    return request_count < kMinLongScanSize ? make_progress() : poll_repeatedly(request_count);
  }
  bool make_test_progress(std::size_t request_count) {
    if (!polling_meter_.is_enabled()) [[likely]] {
      return make_scan_progress(request_count);
    }
    const TimePoint start_time = Clock::now();
    const bool has_progress = make_scan_progress(request_count);
    polling_meter_.record_test(start_time, request_count);
    return has_progress;
  }

  // Follows the poll of a test whose requests or probe have not completed.
  void handle_failed_test(const Wait& wait, bool has_progress);

  template <typename Predicate>
  void wait_until(const Predicate& is_done, const Wait& wait) {
    hub_.begin_operation();
    wake_other_threads();
    core_placement_->count_wait();
    StallReports stall_reports(*this, wait);
    const unsigned poll_interval = is_oversubscribed_ ? kOversubscribedPollsPerStallReport : kPollsPerStallReport;
    for (std::uint64_t poll_count = 1; !is_done(); ++poll_count) {
      if ((poll_count & (poll_interval - 1)) == 0) {
        stall_reports.report_if_due(Clock::now());
        if (is_done()) break;
      }
      if (make_wait_progress()) {
        backoff_.reset();
        wake_other_threads();
      } else if ((poll_count > poll_interval && hub_.connection.has_messages()) ||
                 (!backoff_.try_spin() && !backoff_.try_yield_untimed())) {
        const TimePoint now = Clock::now();
        polling_meter_.record_yield();
        const bool is_observed = has_observer_work();
        // A send that only waits for its staging delay must not be reported as blocked.
        const std::uint64_t packet_count = hub_.port.get_sent_packet_count();
        stall_reports.report_if_due(now);
        if (is_observed) report_stall(wait, now, TimePoint::max());
        if (is_done()) break;
        // A single rank first reads the packets that it has just sent to itself.
        if (is_observed && (hub_.connection.has_agent() || hub_.port.get_sent_packet_count() == packet_count)) {
          observer_->handle_idle_wait(wait);
        }
        if (!backoff_.try_spin() && !try_yield(now)) sleep(wait);
      }
      if (thread_lock_ != nullptr) thread_lock_->admit_contenders(is_done);
    }
    backoff_.reset();
    if (BackgroundProgress::is_enabled()) BackgroundProgress::request_update();
  }

 private:
  // Unrelated traffic resets the Backoff, so a wait also reports its stall after each of these numbers of polls,
  // which are powers of two.
  static constexpr unsigned kPollsPerStallReport = 512;
  static constexpr unsigned kOversubscribedPollsPerStallReport = 8;

  // Paces the stall reports of one wait. From the first one on, it lists the wait in thread_waits_ if there are
  // threads.
  class StallReports {
   public:
    StallReports(WaitLoop& loop, const Wait& wait) : loop_(loop), wait_(wait) {}
    ~StallReports() {
      if (is_listed_) std::erase(loop_.thread_waits_, &wait_);
    }

    void report_if_due(TimePoint now);

   private:
    WaitLoop& loop_;
    const Wait& wait_;
    TimePoint next_report_time_;
    bool is_listed_ = false;
  };

  // A task that ends the wait leaves the packets of the program's next step in the mailbox. Their receives are not
  // posted yet, so each would cost another copy.
  bool make_wait_progress() {
    hub_.throw_if_failed();
    if (tasks_.is_empty()) return hub_.poll();
    if (tasks_.advance()) return true;
    if (!hub_.poll()) return false;
    // The packets may end the wait, and the program may then expect a freed request's task to have finished too.
    tasks_.advance();
    return true;
  }

  bool has_observer_work() const {
    return observer_ != nullptr && (hub_.connection.has_messages() || !hub_.connection.has_agent());
  }

  bool poll_repeatedly(std::size_t request_count);
  void adopt_host_policy();
  void follow_host() {
    if (host_generation_ != hub_.segment.get_host_generation()) [[unlikely]] {
      adopt_host_policy();
    }
  }
  // A `delay_time` of TimePoint::max() ends all delays.
  void report_stall(const Wait& wait, TimePoint now, TimePoint delay_time);
  void yield_after_test(const Wait& wait);
  bool try_yield(TimePoint now);
  void sleep(const Wait& wait);

  PacketHub& hub_;
  TaskList& tasks_;
  std::uint32_t host_generation_ = 0;
  bool is_oversubscribed_ = false;
  Backoff backoff_{hub_.segment};
  std::optional<CorePlacement> core_placement_;  // never empty
  PollingMeter polling_meter_{hub_.status.activity_count};
  SenderWaker sender_waker_{hub_};
  std::vector<const Wait*> thread_waits_;
  WaitObserver* observer_ = nullptr;
  ThreadLock* thread_lock_ = nullptr;
};

}  // namespace libra
