#include "image/capture/thread_freezer.h"

#include <linux/futex.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>

#include "image/capture/clock_redirection.h"
#include "image/capture/deadline_translation.h"
#include "image/capture/fixed_vector.h"
#include "image/capture/interrupted_call.h"
#include "image/capture/proc_files.h"
#include "image/freeze_hold.h"
#include "image/renewal.h"

namespace libra::image {
namespace {

// A thread under a FreezeHold may be waiting for a lock of a parked thread. So an attempt that times out releases all
// threads. The next one starts with those that were late, and waits twice as long: 4 s in total.
constexpr Duration kFirstAttemptTimeout = std::chrono::milliseconds(8);
constexpr int kMaxAttemptCount = 9;
constexpr timespec kPollInterval{.tv_nsec = 500'000};

enum class Phase : std::uint32_t { kRunning, kSignalled, kParking, kParked };

// A signal can arrive after its attempt has ended, so the word of a slot has the attempt's number above the phase.
constexpr std::uint32_t kPhaseCount = 4;

struct Slot {
  std::atomic<std::uint32_t> word;  // a futex
  pid_t thread_id;
  BlockedCall blocked_call;
  ThreadState* state;
};

std::array<Slot, kMaxThreadCount> slots;
std::size_t slot_count = 0;
std::uint32_t attempt_number = 0;
std::atomic<std::uint32_t> event_count;    // a futex; each handler increments it
std::atomic<std::uint32_t> resumed_count;  // likewise, after a restore
FixedVector<ThreadState*, kMaxThreadCount + 1> frozen_threads;
FixedVector<pid_t, kMaxThreadCount> late_thread_ids;
ThreadState* main_thread = nullptr;
KernelSignalAction cancellation_action;

std::uint32_t create_word(std::uint32_t attempt, Phase phase) {
  return attempt * kPhaseCount + static_cast<std::uint32_t>(phase);
}

Phase get_phase(const Slot& slot) { return static_cast<Phase>(slot.word.load() % kPhaseCount); }

void wake_waiter(std::atomic<std::uint32_t>& word) { invoke_system_call(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1); }

void wait_for_change(std::atomic<std::uint32_t>& word, std::uint32_t value, const timespec* timeout = nullptr) {
  invoke_system_call(SYS_futex, &word, FUTEX_WAIT_PRIVATE, value, timeout);
}

void count_event(std::atomic<std::uint32_t>& counter) {
  ++counter;
  wake_waiter(counter);
}

struct Parking {
  void wait_for_thaw() const {
    while (slot.word.load() == parked_word) wait_for_change(slot.word, parked_word);
  }

  Slot& slot;
  std::uint32_t parked_word;
};

void park_thread(Parking parking, const ucontext_t& context, const InterruptedCall& call) {
  ThreadState state{.polled_descriptor = call.find_polled_descriptor()};
  save_thread_state(state, &context);
  parking.slot.state = &state;
  const auto report_and_wait = [](void* argument) {
    const Parking& own_parking = *static_cast<Parking*>(argument);
    own_parking.slot.word.store(own_parking.parked_word);
    count_event(event_count);
    own_parking.wait_for_thaw();
  };
  if (!run_as_resumable(state, report_and_wait, &parking)) return;
  update_translated_deadline();
  count_event(resumed_count);
  parking.wait_for_thaw();
}

void handle_signal(int signal_number, siginfo_t* information, void* untyped_context) {
  if (information->si_code != SI_QUEUE) {
    if ((cancellation_action.flags & SA_SIGINFO) != 0) {
      cancellation_action.handler(signal_number, information, untyped_context);
    }
    return;
  }
  ucontext_t& context = *static_cast<ucontext_t*>(untyped_context);
  const auto value = reinterpret_cast<std::uintptr_t>(information->si_value.sival_ptr);
  const auto attempt = static_cast<std::uint32_t>(value / kMaxThreadCount);
  Slot& slot = slots[value % kMaxThreadCount];
  std::uint32_t expected_word = create_word(attempt, Phase::kSignalled);
  const bool is_current = slot.word.compare_exchange_strong(expected_word, create_word(attempt, Phase::kParking));
  InterruptedCall call(context, is_current ? slot.blocked_call : BlockedCall());
  if (is_current && is_in_clock_code(context.uc_mcontext.gregs[REG_RIP])) {
    slot.word.store(create_word(attempt, Phase::kRunning));  // It gets another signal at the next poll.
  } else if (is_current) {
    park_thread({slot, create_word(attempt, Phase::kParked)}, context, call);
  }
  call.finish();
}

// The first pthread_cancel installs glibc's handler.
void install_handler() {
  const KernelSignalAction action = create_signal_action(handle_signal, SA_RESTART);
  KernelSignalAction current_action;
  exchange_signal_action(kFreezeSignal, nullptr, &current_action);
  if (current_action.handler == handle_signal) return;
  cancellation_action = current_action;
  exchange_signal_action(kFreezeSignal, &action, nullptr);
}

void send_signal(Slot& slot) {
  slot.blocked_call = read_blocked_call(slot.thread_id);
  siginfo_t information{.si_signo = kFreezeSignal, .si_code = SI_QUEUE};
  information.si_value.sival_ptr = reinterpret_cast<void*>(attempt_number * kMaxThreadCount + (&slot - slots.data()));
  slot.word.store(create_word(attempt_number, Phase::kSignalled));
  if (invoke_system_call(SYS_rt_tgsigqueueinfo, ::getpid(), slot.thread_id, kFreezeSignal, &information) < 0) {
    slot.word.store(create_word(attempt_number, Phase::kRunning));
  }
}

std::span<Slot> get_used_slots() { return std::span(slots).first(slot_count); }

bool is_late(pid_t thread_id) { return std::ranges::count(late_thread_ids, thread_id) != 0; }

// Returns a thread that is not parked yet, or 0.
pid_t signal_running_threads(int task_directory, pid_t own_id, bool is_only_for_late_threads) {
  pid_t running_id = 0;
  visit_numbered_entries(task_directory, [&](pid_t thread_id) {
    if (thread_id == own_id || (is_only_for_late_threads && !is_late(thread_id))) return;
    Slot* const slot = std::to_address(std::ranges::find(get_used_slots(), thread_id, &Slot::thread_id));
    if (slot == slots.data() + kMaxThreadCount) return;
    if (slot == slots.data() + slot_count) slots[slot_count++].thread_id = thread_id;
    if (get_phase(*slot) != Phase::kParked) running_id = thread_id;
    if (get_phase(*slot) == Phase::kRunning) send_signal(*slot);
  });
  return running_id;
}

// A listing skips entries while threads exit, but the directory has exactly two links and one for each thread.
bool are_all_threads_parked(int task_directory) {
  const auto is_parked = [](const Slot& slot) { return get_phase(slot) == Phase::kParked; };
  const std::size_t parked_count = std::ranges::count_if(get_used_slots(), is_parked);
  struct stat status {};
  return invoke_system_call(SYS_fstat, task_directory, &status) == 0 && status.st_nlink == parked_count + 3;
}

// Returns false after the timeout, with a thread that still runs in `running_id`.
bool run_attempt(int task_directory, pid_t own_id, Duration timeout, pid_t& running_id) {
  install_handler();
  attempt_number = (attempt_number + 1) % (UINT32_MAX / kPhaseCount);
  for (const TimePoint deadline = Clock::now() + timeout; Clock::now() < deadline;) {
    const std::uint32_t seen_count = event_count.load();
    running_id = late_thread_ids.size() == 0 ? 0 : signal_running_threads(task_directory, own_id, true);
    if (running_id == 0) running_id = signal_running_threads(task_directory, own_id, false);
    if (are_all_threads_parked(task_directory)) return true;
    wait_for_change(event_count, seen_count, &kPollInterval);
  }
  for (const Slot& slot : get_used_slots()) {
    if (get_phase(slot) != Phase::kParked && !is_late(slot.thread_id)) late_thread_ids.append(slot.thread_id);
  }
  return are_all_threads_parked(task_directory);
}

// Only glibc's own thread can wait for the signal, which it takes for that of a timer. It never exits.
bool is_timer_thread(const Slot& slot) {
  SignalSet signals = 0;
  const iovec local{&signals, sizeof signals},
      remote{reinterpret_cast<void*>(slot.blocked_call.first_argument), sizeof signals};
  return slot.blocked_call.number == SYS_rt_sigtimedwait && get_phase(slot) == Phase::kSignalled &&
         invoke_system_call(SYS_process_vm_readv, ::getpid(), &local, 1, &remote, 1, 0) > 0 &&
         signals == get_signal_bit(kFreezeSignal);
}

void list_threads(ThreadState& own_state, Refusal& refusal) {
  frozen_threads.clear();
  frozen_threads.append(&own_state);
  for (const Slot& slot : get_used_slots()) {
    if (get_phase(slot) == Phase::kParked) frozen_threads.append(slot.state);
  }
  for (ThreadState* thread : frozen_threads) {
    thread->previous_id = thread->id;
    if (thread->id == ::getpid()) main_thread = thread;
    if (thread->has_tile_registers) refusal.record("thread %d uses the AMX tile registers", thread->id);
  }
  resumed_count.store(0);
}

}  // namespace

void freeze_threads(int task_directory, ThreadState& own_state, Refusal& refusal) {
  char target = 0;
  if (invoke_system_call(SYS_readlink, "/proc/self/exe", &target, 1) == -ENOENT) {
    refusal.mark_permanent();
    return refusal.record("the main thread has exited");
  }
  save_thread_state(own_state, nullptr);
  late_thread_ids.clear();
  pid_t running_id = 0;
  for (int index = 0; index < kMaxAttemptCount; ++index) {
    if (run_attempt(task_directory, own_state.id, kFirstAttemptTimeout * (1 << index), running_id)) {
      list_threads(own_state, refusal);
      return refusal ? thaw_threads() : void();
    }
    if (slot_count == kMaxThreadCount) refusal.record("the process has more than %zu threads", kMaxThreadCount);
    if (std::ranges::any_of(get_used_slots(), is_timer_thread)) {
      refusal.mark_permanent();
      refusal.record("it has used timer_create with SIGEV_THREAD, whose thread cannot be stopped");
    }
    thaw_threads();
    if (refusal) return;
    invoke_system_call(SYS_nanosleep, &kPollInterval);
  }
  LineReader name_reader(format_short_path("/proc/self/task/%d/comm", running_id).data());
  refusal.record("thread %d (%s) did not stop: it blocks signal %d, or is in an uninterruptible call", running_id,
                 name_reader.read_line().value_or("").data(), kFreezeSignal);
}

// A handler that has claimed its slot still writes to it.
void thaw_threads() {
  for (Slot& slot : get_used_slots()) {
    for (std::uint32_t word = slot.word.load();; word = slot.word.load()) {
      if (word == create_word(attempt_number, Phase::kParking)) {
        invoke_system_call(SYS_sched_yield);
      } else if (slot.word.compare_exchange_strong(word, create_word(attempt_number, Phase::kRunning))) {
        break;
      }
    }
    invoke_system_call(SYS_futex, &slot.word, FUTEX_WAKE_PRIVATE, INT_MAX);
  }
  slot_count = 0;
}

std::span<ThreadState* const> list_frozen_threads() { return {frozen_threads.begin(), frozen_threads.end()}; }

ThreadState& get_main_thread() { return *main_thread; }

void wait_for_resumed_threads() {
  for (std::uint32_t count = 0; (count = resumed_count.load()) + 1 < frozen_threads.size();) {
    wait_for_change(resumed_count, count);
  }
}

}  // namespace libra::image

pid_t libra::find_restored_thread_id(pid_t previous_id) {
  for (const image::ThreadState* thread : image::list_frozen_threads()) {
    if (thread->previous_id == previous_id) return thread->id;
  }
  return 0;
}
