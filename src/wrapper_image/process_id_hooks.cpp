#include "wrapper_image/process_id_hooks.h"

#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstddef>
#include <cstdio>

#include "image/tree_request.h"
#include "journal_preload/interposition.h"

namespace libra::file_journal {
namespace {

// An entry with the actual id 0 is free.
struct Renumbering {
  std::atomic<pid_t> known_pid;
  std::atomic<pid_t> actual_pid;
  std::atomic<bool> is_child;
};

std::array<Renumbering, 2 * image::kMaxTreeSize> renumberings;
std::atomic<int> library_child_count = 0;

}  // namespace

extern "C" {
[[gnu::visibility("hidden"), gnu::used]] std::atomic<bool> libra_has_renumbered_child = false;
}

namespace {

Renumbering* find_entry(std::atomic<pid_t> Renumbering::*field, pid_t pid, bool must_be_child) {
  const auto entry = std::ranges::find_if(renumberings, [&](const Renumbering& candidate) {
    return candidate.actual_pid != 0 && candidate.*field == pid && (candidate.is_child || !must_be_child);
  });
  return entry == renumberings.end() ? nullptr : &*entry;
}

bool is_running(pid_t pid) { return invoke_system_call(SYS_kill, pid, 0) != -ESRCH; }

// The process is frozen. Once the table is full, entries of processes that have gone are reused.
void renumber_process(pid_t previous_pid, pid_t pid, bool is_child) {
  Renumbering* entry = find_entry(&Renumbering::actual_pid, previous_pid, false);
  if (entry == nullptr) {
    entry = std::ranges::find(renumberings, 0, [](const Renumbering& other) { return other.actual_pid.load(); });
    if (entry == renumberings.end()) {
      entry = std::ranges::find_if(
          renumberings, [](const Renumbering& other) { return !other.is_child && !is_running(other.actual_pid); });
    }
    if (entry == renumberings.end()) return;
    entry->known_pid = previous_pid;
  }
  entry->actual_pid = pid;
  entry->is_child = is_child;
  if (is_child) libra_has_renumbered_child = true;
}

bool has_library_child() { return library_child_count > 0; }

pid_t translate_child(pid_t pid) {
  const Renumbering* entry = libra_has_renumbered_child ? find_entry(&Renumbering::known_pid, pid, true) : nullptr;
  return entry != nullptr ? entry->actual_pid.load() : pid;
}

// A later child may have got the id by which this process knows a sibling or an ancestor.
pid_t translate_target(pid_t pid) {
  const Renumbering* entry = find_entry(&Renumbering::known_pid, pid, false);
  siginfo_t information;
  if (entry == nullptr ||
      (!entry->is_child && invoke_system_call(SYS_waitid, P_PID, pid, &information, WEXITED | WNOHANG | WNOWAIT) == 0))
    return pid;
  return entry->actual_pid;
}

pid_t find_known_pid(pid_t actual_pid, bool is_reaped) {
  Renumbering* entry = libra_has_renumbered_child ? find_entry(&Renumbering::actual_pid, actual_pid, true) : nullptr;
  if (entry == nullptr) return actual_pid;
  const pid_t known_pid = entry->known_pid;
  if (is_reaped) entry->actual_pid = 0;
  return known_pid;
}

// A call that a freeze has interrupted continues with the id from before the restore, which no child has.
template <typename Wait>
int wait_across_restores(pid_t pid, const Wait& wait) {
  const int previous_error = errno;
  for (;; errno = previous_error) {
    const pid_t actual_pid = translate_child(pid);
    const int result = wait(actual_pid);
    if (result >= 0 || errno != ECHILD || translate_child(pid) == actual_pid) return result;
  }
}

}  // namespace

LIBRA_INTERPOSE(pid_t, wait4, (pid_t pid, int* status, int options, rusage* usage)) {
  int own_status = 0;
  const pid_t result = wait_across_restores(
      pid, [&](pid_t actual_pid) { return get_next_wait4()(actual_pid, &own_status, options, usage); });
  if (result <= 0) return result;
  if (status != nullptr) *status = own_status;
  return find_known_pid(result, !WIFSTOPPED(own_status) && !WIFCONTINUED(own_status));
}

LIBRA_INTERPOSE(pid_t, wait3, (int* status, int options, rusage* usage)) {
  return interpose_wait4(-1, status, options, usage);
}

LIBRA_INTERPOSE(pid_t, waitpid, (pid_t pid, int* status, int options)) {
  return interpose_wait4(pid, status, options, nullptr);
}

LIBRA_INTERPOSE(pid_t, wait, (int* status)) { return interpose_wait4(-1, status, 0, nullptr); }

LIBRA_INTERPOSE(int, waitid, (idtype_t type, id_t id, siginfo_t* information, int options)) {
  const int result = wait_across_restores(type == P_PID ? static_cast<pid_t>(id) : 0, [&](pid_t actual_pid) {
    return get_next_waitid()(type, type == P_PID ? actual_pid : id, information, options);
  });
  if (result != 0 || information == nullptr || information->si_pid == 0) return result;
  const int code = information->si_code;
  const bool has_ended = code == CLD_EXITED || code == CLD_KILLED || code == CLD_DUMPED;
  information->si_pid = find_known_pid(information->si_pid, has_ended && (options & WNOWAIT) == 0);
  return 0;
}

// A negative id is that of a group, and so of its leader.
LIBRA_INTERPOSE(int, kill, (pid_t pid, int signal_number)) {
  if (pid > 0 || (pid < -1 && pid != INT_MIN)) pid = pid > 0 ? translate_target(pid) : -translate_target(-pid);
  return get_next_kill()(pid, signal_number);
}

LIBRA_INTERPOSE(int, killpg, (pid_t group_id, int signal_number)) {
  return get_next_killpg()(group_id > 1 ? translate_target(group_id) : group_id, signal_number);
}

// A new child must not get the id by which this process knows another.
LIBRA_INTERPOSE(pid_t, fork, ()) {
  for (;;) {
    const pid_t pid = get_next_fork()();
    if (pid < 0 || !libra_has_renumbered_child) return pid;
    if (!is_renumbered_child(pid == 0 ? ::getpid() : pid)) {
      if (pid != 0) return pid;
      for (Renumbering& entry : renumberings) entry.is_child = false;
      libra_has_renumbered_child = false;
      return 0;
    }
    if (pid == 0) ::_exit(0);
    get_next_wait4()(pid, nullptr, 0, nullptr);
  }
}

// No function can return twice from vfork, so this one only jumps.
extern "C" [[gnu::visibility("hidden"), gnu::used]] pid_t libra_fork_checked() { return interpose_fork(); }
[[gnu::section("libra_next_functions"), gnu::used]] constinit static NextFunction next_vfork asm("libra_next_vfork"){
    "vfork"};
static_assert(offsetof(NextFunction, address) == 8);
asm(R"(
  .pushsection .text
  .globl vfork
  .type vfork, @function
vfork:
  endbr64
  cmpb $0, libra_has_renumbered_child(%rip)
  jne libra_fork_checked
  mov libra_next_vfork+8(%rip), %rax
  test %rax, %rax
  cmovz __vfork@GOTPCREL(%rip), %rax
  jmp *%rax
  .size vfork, . - vfork
  .popsection
)");

// The handler of a request continues the main thread's wait within system.
LIBRA_INTERPOSE(int, system, (const char* command)) {
  const int increment = invoke_system_call(SYS_gettid) == ::getpid() ? 0 : 1;
  library_child_count += increment;
  const int result = get_next_system()(command);
  library_child_count -= increment;
  return result;
}

LIBRA_INTERPOSE(std::FILE*, popen, (const char* command, const char* mode)) {
  ++library_child_count;
  std::FILE* stream = get_next_popen()(command, mode);
  if (stream == nullptr) --library_child_count;
  return stream;
}

LIBRA_INTERPOSE(int, pclose, (std::FILE * stream)) {
  const int result = get_next_pclose()(stream);
  --library_child_count;
  return result;
}

bool is_renumbered_child(pid_t known_pid) { return translate_child(known_pid) != known_pid; }

pid_t wait_for_known_child(pid_t pid, int* status, int options, rusage* usage) {
  return interpose_wait4(pid, status, options, usage);
}

}  // namespace libra::file_journal

extern "C" [[gnu::visibility("default")]] constinit const libra::image::ProcessHooks libra_process_hooks_1{
    libra::file_journal::renumber_process, libra::file_journal::has_library_child};
