#include "p2p/background_progress.h"

#include <pthread.h>
#include <sched.h>
#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

#include <algorithm>
#include <bit>
#include <csignal>
#include <cstdlib>
#include <mutex>
#include <utility>

#include "p2p/engine.h"
#include "p2p/thread_lock.h"
#include "transport/agent_connection.h"
#include "transport/library_thread.h"

// glibc's function behind the destructors of thread_local objects. NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" [[gnu::visibility("default")]] int __cxa_thread_atexit_impl(void (*)(void*), void*, void* library_address);

namespace libra {
namespace {

// The delay between polls doubles from this value while nothing progresses.
constexpr Duration kMinPollInterval = std::chrono::microseconds(50);
constexpr Duration kMaxPollIntervalPerProcess = std::chrono::milliseconds(8);
// The delay before the first poll doubles from this value whenever the program has polled within it. Each wake-up
// preempts a rank, and 125 per second cost a halo 5% (journal/background-progress.md).
constexpr Duration kMinTakeoverDelay = std::chrono::microseconds(100);
// If a longer delay ends between two calls of the program, the thread looks again after this one.
constexpr Duration kRecheckDelay = std::chrono::milliseconds(1);
constexpr Duration kMaxInterval = std::chrono::milliseconds(200);
// Exit handlers cannot be removed. Beyond this number, the intervals between their registrations double.
constexpr std::uint64_t kMaxConsecutiveExitHandlerCount = 256;

Engine* attached_engine = nullptr;
ThreadLock* engine_lock = nullptr;
BackgroundWork* attached_work = nullptr;
bool has_thread = false;
std::uint64_t pending_update_count = 0;  // of the updates that found pending output
std::atomic<bool> is_thread_suspended{false};
std::atomic<int> processes_per_core{1};

std::unique_lock<ThreadLock> lock_engine() {
  return engine_lock != nullptr ? std::unique_lock(*engine_lock) : std::unique_lock<ThreadLock>();
}

bool has_pending_work() { return attached_work != nullptr && attached_work->has_pending_work(); }

bool has_pending_output() {
  return attached_engine != nullptr && (has_pending_work() || attached_engine->has_pending_output());
}

bool poll_engine() {
  const bool has_progress = attached_engine->poll_packets();
  return (has_pending_work() && attached_work->advance_work()) || has_progress;
}

}  // namespace

void BackgroundProgress::attach_engine(Engine& engine, ThreadLock* lock) {
  attached_engine = &engine;
  engine_lock = lock;
  block_polls_at_own_exit();
  // A child has no thread that would end a poll and release the lock.
  ::pthread_atfork(block_polls, unblock_polls, [] {
    attached_engine = nullptr;
    state_.fetch_and(~(kEnabledBit | kPollingBit));
    unblock_polls();
  });
}

// A signal handler that has interrupted a call must not wait, since the poll may need that call's lock.
void BackgroundProgress::block_polls() {
  state_.fetch_add(kActiveCallUnit);
  while (caller_.depth == 0 && (state_.load() & kPollingBit) != 0) ::sched_yield();
}

void BackgroundProgress::unblock_polls() { state_.fetch_sub(kActiveCallUnit); }

// exit runs the thread-local destructors of its caller before all exit handlers. If only the thread ends, the
// destructors of its keys follow.
void BackgroundProgress::block_polls_at_own_exit() {
  static pthread_key_t key;
  static const int status = ::pthread_key_create(&key, [](void* /*value*/) { unblock_polls(); });
  static thread_local bool is_registered = false;
  if (status != 0 || std::exchange(is_registered, true)) return;
  const auto handle_exit = [](void* /*argument*/) {
    if (::pthread_setspecific(key, &key) == 0) block_polls();
  };
#ifdef __SANITIZE_ADDRESS__
  const __lsan::ScopedDisabler disabler;  // glibc never frees the record of a main thread that calls pthread_exit.
#endif
  __cxa_thread_atexit_impl(handle_exit, nullptr, &key);
}

// An exit handler precedes only the destructors of earlier static objects, so it is registered again for later sends.
void BackgroundProgress::block_polls_at_exit() {
  block_polls_at_own_exit();
  if (++pending_update_count > kMaxConsecutiveExitHandlerCount && !std::has_single_bit(pending_update_count)) return;
  ::on_exit([](int /*status*/, void* /*argument*/) { block_polls(); }, nullptr);
}

void BackgroundProgress::detach_engine() {
  attached_engine = nullptr;
  request_update();
}

void BackgroundProgress::attach_work(BackgroundWork& work) {
  attached_work = &work;
  request_update();
}

void BackgroundProgress::exclude_thread() {
  caller_.exit_actions |= kAdmitAction;
  state_.fetch_add(kActiveCallUnit);
  while ((state_.load() & kPollingBit) != 0) ::sched_yield();
}

void BackgroundProgress::run_exit_actions() {
  const unsigned actions = std::exchange(caller_.exit_actions, 0);
  if ((actions & kUpdateAction) != 0) {
    const auto lock = lock_engine();
    const bool has_polled = attached_engine != nullptr && attached_engine->take_poll_notice();
    if (has_polled || !is_enabled()) state_.fetch_add(kUpdateUnit);
    const bool is_needed = has_pending_output();
    if (is_needed) block_polls_at_exit();
    if (is_needed != is_enabled()) is_needed ? enable_thread() : void(state_.fetch_and(~kEnabledBit));
  }
  if ((actions & kAdmitAction) != 0) unblock_polls();
}

void BackgroundProgress::enable_thread() {
  const AgentConnection& connection = attached_engine->get_agent_connection();
  const WaitPolicy policy = connection.get_segment().get_host_policy().waiting;
  processes_per_core.store(std::max(1, policy.busy_process_count / policy.usable_core_count),
                           std::memory_order_relaxed);
  try {
    if (!has_thread) start_library_thread([&connection] { run_thread(connection); });
    has_thread = true;
  } catch (const std::exception&) {
    return;  // The sends advance in the program's next call, which tries again.
  }
  state_.fetch_or(kEnabledBit);
  if (is_thread_suspended.load() && is_thread_suspended.exchange(false)) is_thread_suspended.notify_one();
}

void BackgroundProgress::run_thread(const AgentConnection& connection) {
  ::pthread_setname_np(::pthread_self(), "libra-progress");
  // A fault in the program's buffers runs its handler here, whose calls must not wait for this thread's own poll.
  caller_.depth = 1;
  sigset_t fault_signals;
  ::sigemptyset(&fault_signals);
  for (const int signal_number : {SIGSEGV, SIGBUS}) ::sigaddset(&fault_signals, signal_number);
  ::pthread_sigmask(SIG_UNBLOCK, &fault_signals, nullptr);
  Duration takeover_delay = kMinTakeoverDelay;
  for (Duration interval = takeover_delay;;) {
    const std::uint64_t update_count = state_.load() / kUpdateUnit;
    const bool is_requested =
        connection.get_segment().wait_for_progress_request(connection.get_local_index(), interval);
    if (is_requested) interval = kMinPollInterval;
    const int process_count = processes_per_core.load(std::memory_order_relaxed);
    const Duration max_interval = std::min(process_count * kMaxPollIntervalPerProcess, kMaxInterval);
    if (const std::uint64_t state = state_.load(); state / kUpdateUnit != update_count && !is_requested) {
      const bool should_recheck = interval > kRecheckDelay && state % kUpdateUnit == kEnabledBit && process_count == 1;
      takeover_delay = std::min(2 * takeover_delay, kMaxInterval);
      interval = should_recheck ? kRecheckDelay : takeover_delay;
    } else if (try_poll()) {
      interval = kMinPollInterval;
      // A program that shares its core has more likely been preempted than begun to compute.
      takeover_delay = process_count > 1 ? max_interval : kMinTakeoverDelay;
    } else if (is_enabled()) {
      interval = std::min(2 * interval, max_interval);
    } else {
      interval = takeover_delay;
      is_thread_suspended.store(true);
      if ((state_.load() & kEnabledBit) == 0) is_thread_suspended.wait(true);
      is_thread_suspended.store(false);
    }
  }
}

bool BackgroundProgress::try_poll() {
  std::uint64_t state = state_.load();
  if (state % kUpdateUnit != kEnabledBit || !state_.compare_exchange_strong(state, state | kPollingBit)) return false;
  auto lock = lock_engine();
  const bool has_progress = has_pending_output() && poll_engine();
  if (!has_pending_output()) state_.fetch_and(~kEnabledBit);
  if (lock) lock.unlock();
  state_.fetch_and(~kPollingBit);
  return has_progress;
}

}  // namespace libra
