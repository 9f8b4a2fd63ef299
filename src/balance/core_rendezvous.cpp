#include "balance/core_rendezvous.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "base/clock.h"
#include "base/core_set.h"
#include "base/pause.h"

namespace libra {
namespace {

// Several times the wake-up of a thread on a busy virtual core.
constexpr Duration kArrivalTimeout = std::chrono::microseconds(150);
constexpr Duration kActionTimeout = std::chrono::microseconds(150);

// The first version of the kernel's sched_attr, which older C libraries do not declare.
struct SchedulerAttributes {
  std::uint32_t size = sizeof(SchedulerAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

// From Linux 6.12 on, a thread that wakes preempts one with a longer time slice. Before 6.6 it does so anyway.
void request_short_time_slice() {
  const SchedulerAttributes attributes{.nice = ::getpriority(PRIO_PROCESS, 0), .runtime_ns = 400'000};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

template <typename Predicate>
void spin_until(const Predicate& is_done, Duration timeout) {
  for (const TimePoint deadline = Clock::now() + timeout; !is_done() && Clock::now() < deadline;) pause_processor();
}

}  // namespace

void CoreRendezvous::request_action(int first_core, int second_core, std::function<void()> action) {
  const auto get_worker = [&](int core) { return &workers_.try_emplace(core, core).first->second; };
  get_worker(first_core)->assign_meeting(std::make_shared<Meeting>(get_worker(second_core), std::move(action)));
}

void CoreRendezvous::run_first_side(const std::shared_ptr<Meeting>& meeting) {
  meeting->second_worker->assign_meeting(meeting);
  spin_until([&] { return meeting->state == State::kArrived; }, kArrivalTimeout);
  State state = State::kRequested;
  if (meeting->state.compare_exchange_strong(state, State::kEnded)) return;
  meeting->action();
  meeting->state = State::kEnded;
}

void CoreRendezvous::run_second_side(Meeting& meeting) {
  State state = State::kRequested;
  if (meeting.state.compare_exchange_strong(state, State::kArrived))
    spin_until([&] { return meeting.state == State::kEnded; }, kActionTimeout);
}

CoreRendezvous::WorkerMap::~WorkerMap() {
  for (auto& [core, worker] : *this) worker.stop();
}

CoreRendezvous::Worker::Worker(int core) : core_(core) {
  const SignalBlocker blocker;
  thread_ = std::jthread(std::bind_front(&Worker::run, this));
}

void CoreRendezvous::Worker::assign_meeting(std::shared_ptr<Meeting> meeting) {
  {
    const std::lock_guard lock(mutex_);
    meeting_.swap(meeting);
  }
  condition_.notify_one();
}

void CoreRendezvous::Worker::stop() {
  thread_.request_stop();
  assign_meeting(nullptr);
  thread_.join();
}

void CoreRendezvous::Worker::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "libra-balance");
  if (!bind_to_core(0, core_)) return;
  request_short_time_slice();
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [&] { return meeting_ != nullptr || stop.stop_requested(); });
    const std::shared_ptr<Meeting> meeting = std::exchange(meeting_, nullptr);
    lock.unlock();
    if (meeting != nullptr) meeting->second_worker == this ? run_second_side(*meeting) : run_first_side(meeting);
  }
}

}  // namespace libra
