#include "image/capture/process_state.h"

#include <sys/time.h>
#include <sys/wait.h>

#include <algorithm>

#include "image/capture/posix_timers.h"
#include "image/capture/proc_files.h"
#include "image/capture/thread_freezer.h"
#include "image/freeze_hold.h"
#include "image/kernel_signals.h"

namespace libra::image {
namespace {

// One of these may have asked for the save, and must not come again with each restore.
constexpr SignalSet kExternalSignals = get_signal_bit(SIGHUP) | get_signal_bit(SIGINT) | get_signal_bit(SIGQUIT) |
                                       get_signal_bit(SIGTERM) | get_signal_bit(SIGUSR1) | get_signal_bit(SIGUSR2) |
                                       get_signal_bit(SIGCONT) | get_signal_bit(SIGTSTP) | get_signal_bit(SIGXCPU);
constexpr int kGetTilePermission = 0x1022, kRequestTilePermission = 0x1023, kTileDataComponent = 18;

std::array<KernelSignalAction, kMaxSignalNumber + 1> signal_actions;
std::array<itimerval, 3> interval_timers;
SignalSet process_signals = 0;
long creation_mask = 0;
std::uint64_t permitted_components = 0;

prctl_mm_map read_memory_bounds(Refusal& refusal) {
  const auto [state, fields] = read_process_fields(::getpid());
  if (state == '\0') refusal.record("cannot read /proc/self/stat");
  return {.start_code = fields[26],
          .end_code = fields[27],
          .start_data = fields[45],
          .end_data = fields[46],
          .start_brk = fields[47],
          .brk = static_cast<std::uint64_t>(invoke_system_call(SYS_brk, 0)),
          .start_stack = fields[28],
          .arg_start = fields[48],
          .arg_end = fields[49],
          .env_start = fields[50],
          .env_end = fields[51],
          .exe_fd = UINT32_MAX};
}

void describe_process(ImageTables& tables, Refusal& refusal) {
  ImageHeader& header = tables.header;
  header.memory_bounds = read_memory_bounds(refusal);
  header.thread_pointer = get_main_thread().thread_pointer;
  for (std::size_t index = 0; index < kSavedResources.size(); ++index) {
    rlimit limit{};
    invoke_system_call(SYS_prlimit64, 0, kSavedResources[index], nullptr, &limit);
    header.soft_limits[index] = limit.rlim_cur;
  }
  PathBuffer directory{};
  const long result = invoke_system_call(SYS_getcwd, directory.data(), directory.size());
  if (result < 0) refusal.record_error("name", "the working directory", -result);
  header.working_directory = tables.add_text(directory.data());
  for (const ThreadState* thread : list_frozen_threads()) tables.lock_owner_ids.append(thread->get_lock_owner_id());
}

// The arguments of a queued signal are lost.
void raise_pending_signals() {
  const SignalSet own_signals = get_signal_bit(kFreezeSignal) | get_signal_bit(kSetxidSignal);
  for (int number = 1; number <= kMaxSignalNumber; ++number) {
    const SignalSet bit = get_signal_bit(number) & ~own_signals;
    if ((process_signals & ~kExternalSignals & bit) != 0) invoke_system_call(SYS_kill, ::getpid(), number);
    for (const ThreadState* thread : list_frozen_threads()) {
      if ((thread->pending_signals & ~process_signals & bit) == 0) continue;
      invoke_system_call(SYS_tgkill, ::getpid(), thread->id, number);
    }
  }
}

}  // namespace

bool has_children() {
  siginfo_t information{};
  return invoke_system_call(SYS_waitid, P_ALL, 0, &information, WEXITED | WNOHANG | WNOWAIT | __WALL) != -ECHILD;
}

void save_process_state(ImageTables& tables, Refusal& refusal) {
  describe_process(tables, refusal);
  for (int number = 1; number <= kMaxSignalNumber; ++number) {
    exchange_signal_action(number, nullptr, &signal_actions[number]);
  }
  creation_mask = invoke_system_call(SYS_umask, 0);
  invoke_system_call(SYS_umask, creation_mask);
  invoke_system_call(SYS_arch_prctl, kGetTilePermission, &permitted_components);
  for (int which = 0; which < std::ssize(interval_timers); ++which) {
    invoke_system_call(SYS_getitimer, which, &interval_timers[which]);
  }
  save_posix_timers(refusal);
  process_signals = read_pending_signals();  // after the timers, so that no expiry is lost
}

void restore_process_state(Refusal& refusal) {
  for (int number = 1; number <= kMaxSignalNumber; ++number) {
    exchange_signal_action(number, &signal_actions[number], nullptr);
  }
  invoke_system_call(SYS_umask, creation_mask);
  if ((permitted_components >> kTileDataComponent & 1) != 0 &&
      invoke_system_call(SYS_arch_prctl, kRequestTilePermission, kTileDataComponent) < 0) {
    refusal.record("the processor lacks the AMX instruction set");
  }
  for (int which = 0; which < std::ssize(interval_timers); ++which) {
    invoke_system_call(SYS_setitimer, which, &interval_timers[which], nullptr);
  }
  restore_posix_timers(refusal);
  raise_pending_signals();
}

}  // namespace libra::image
