#include "image/capture/posix_timers.h"

#include <algorithm>
#include <csignal>
#include <ctime>

#include "image/capture/fixed_vector.h"
#include "image/capture/proc_files.h"
#include "image/renewal.h"

namespace libra::image {
namespace {

struct TimerState {
  int id;
  clockid_t clock;
  sigevent event;
  itimerspec setting;
};

FixedVector<TimerState, 8192> timers;

// A timer has the lines "ID: 3", "signal: 14/00007ffd", "notify: signal/tid.1234" and "ClockID: 1".
void parse_line(std::string_view line, TimerState& timer) {
  if (line.starts_with("ID:")) {
    timer = {.id = static_cast<int>(find_labeled_number(line, ":").value_or(0))};
    invoke_system_call(SYS_timer_gettime, timer.id, &timer.setting);
  } else if (line.starts_with("signal:")) {
    timer.event.sigev_signo = static_cast<int>(find_labeled_number(line, ":").value_or(0));
    timer.event.sigev_value.sival_ptr = reinterpret_cast<void*>(find_labeled_number(line, "/", 16).value_or(0));
  } else if (line.starts_with("notify:")) {
    const std::optional<std::uint64_t> thread_id = find_labeled_number(line, "/tid.");
    timer.event.sigev_notify = line.starts_with("notify: none") ? SIGEV_NONE
                               : thread_id                      ? SIGEV_THREAD_ID
                                                                : SIGEV_SIGNAL;
    timer.event._sigev_un._tid = static_cast<pid_t>(thread_id.value_or(0));
  } else if (const auto clock = find_labeled_number(line, "ClockID:")) {
    timer.clock = static_cast<clockid_t>(*clock);
    timers.append(timer);
  }
}

// The kernel numbers the timers of a process in sequence.
long create_timer(TimerState timer) {
  if (timer.event.sigev_notify == SIGEV_THREAD_ID) {
    timer.event._sigev_un._tid = find_restored_thread_id(timer.event._sigev_un._tid);
    if (timer.event._sigev_un._tid == 0) timer.event.sigev_notify = SIGEV_NONE;
  }
  for (int id = -1; id < timer.id;) {
    if (const long result = invoke_system_call(SYS_timer_create, timer.clock, &timer.event, &id); result < 0)
      return result;
    if (id != timer.id) invoke_system_call(SYS_timer_delete, id);
  }
  return invoke_system_call(SYS_timer_settime, timer.id, 0, &timer.setting, nullptr);
}

}  // namespace

void save_posix_timers(Refusal& refusal) {
  constexpr const char* kPath = "/proc/self/timers";
  constexpr clockid_t kProcessCpuClock = -6;  // The other negative ones contain the id of a thread or process.
  timers.clear();
  LineReader reader(kPath);
  TimerState timer{};
  while (const auto line = reader.read_line()) parse_line(*line, timer);
  if (reader.get_error() != 0) refusal.record_error("read", kPath, reader.get_error());
  if (timers.has_overflowed()) refusal.record("it has more than %zu timers", timers.size());
  for (const TimerState& saved_timer : timers) {
    if (saved_timer.clock >= 0 || saved_timer.clock == kProcessCpuClock) continue;
    refusal.record("timer %d measures the CPU time of one thread or of another process", saved_timer.id);
  }
  std::ranges::sort(timers, {}, &TimerState::id);
}

void restore_posix_timers(Refusal& refusal) {
  for (const TimerState& timer : timers) {
    if (const long result = create_timer(timer); result < 0) return refusal.record_error("create", "a timer", -result);
  }
}

}  // namespace libra::image
