#include "image/capture/thread_state.h"

#include <gnu/lib-names.h>
#include <linux/futex.h>
#include <linux/rseq.h>
#include <sys/prctl.h>

#include <algorithm>
#include <cstring>

#include "base/loaded_object.h"

// NOLINTBEGIN(bugprone-reserved-identifier): glibc defines them since 2.35.
extern "C" [[gnu::weak, gnu::visibility("default")]] const std::ptrdiff_t __rseq_offset;
extern "C" [[gnu::weak, gnu::visibility("default")]] const unsigned __rseq_size;
// NOLINTEND(bugprone-reserved-identifier)

namespace libra::image {
namespace {

constexpr std::uint32_t kRseqSignature = 0x5305'3053;
constexpr unsigned kMinRseqSize = 32;
constexpr std::uintptr_t kRedZoneSize = 128;
constexpr std::uintptr_t kStackAlignment = 64;

std::uintptr_t library_code_begin = 0;
std::uintptr_t library_code_end = UINTPTR_MAX;

std::uintptr_t read_thread_pointer() { return reinterpret_cast<std::uintptr_t>(__builtin_thread_pointer()); }

void update_restartable_sequences(int flags) {
  if (&__rseq_size == nullptr || __rseq_size == 0) return;
  auto* const area = reinterpret_cast<rseq*>(read_thread_pointer() + __rseq_offset);
  const long result = invoke_system_call(SYS_rseq, area, std::max(__rseq_size, kMinRseqSize), flags, kRseqSignature);
  if (result < 0) area->cpu_id = RSEQ_CPU_ID_REGISTRATION_FAILED;
}

// The kernel lists the components of the frame in the bytes that FXSAVE leaves to software.
bool has_tile_registers(const ucontext_t& context) {
  constexpr std::size_t kComponentMaskOffset = 472;
  constexpr int kTileDataBit = 18;
  std::uint64_t components = 0;
  std::memcpy(&components, reinterpret_cast<const char*>(context.uc_mcontext.fpregs) + kComponentMaskOffset,
              sizeof components);
  return (components >> kTileDataBit & 1) != 0;
}

// The C library holds the id in a register for a few instructions while it takes a lock, and across a system call only
// for a robust or priority-inheriting mutex. Elsewhere a register with that value is left over.
bool may_be_taking_lock(const ThreadState& state, const ucontext_t& context) {
  constexpr greg_t kSyscallInstructionSize = 2;
  const greg_t* const registers = context.uc_mcontext.gregs;
  const auto address = static_cast<std::uintptr_t>(registers[REG_RIP]);
  if (address < library_code_begin || address >= library_code_end) return false;
  const bool is_restarting = registers[REG_RCX] == registers[REG_RIP] + kSyscallInstructionSize;
  if (is_restarting || registers[REG_RCX] == registers[REG_RIP]) {
    const auto* const list = reinterpret_cast<const robust_list_head*>(state.robust_list);
    const bool is_inheriting =
        is_restarting && registers[REG_RAX] == SYS_futex && (registers[REG_RSI] & FUTEX_CMD_MASK) == FUTEX_LOCK_PI;
    return is_inheriting || (list != nullptr && list->list_op_pending != nullptr);
  }
  return std::count(registers, registers + REG_RSP, state.get_lock_owner_id()) != 0;
}

// A thread stays bound only to CPUs that the new process may use.
void restore_affinity(const cpu_set_t& affinity) {
  cpu_set_t allowed{};
  invoke_system_call(SYS_sched_getaffinity, 0, sizeof allowed, &allowed);
  CPU_AND(&allowed, &allowed, &affinity);
  if (CPU_EQUAL(&allowed, &affinity)) invoke_system_call(SYS_sched_setaffinity, 0, sizeof affinity, &affinity);
}

}  // namespace

void locate_lock_code() {
  for (const LoadedObject& object : list_loaded_objects()) {
    if (object.get_file_name() != LIBC_SO) continue;
    const std::uintptr_t address = object.find_exported_symbol("pthread_mutex_lock");
    if (const ElfSegment* segment = object.find_segment(address)) {
      library_code_begin = object.get_address(*segment);
      library_code_end = library_code_begin + segment->p_memsz;
    }
  }
}

void save_thread_state(ThreadState& state, const ucontext_t* context) {
  state.id = static_cast<pid_t>(invoke_system_call(SYS_gettid));
  state.thread_pointer = read_thread_pointer();
  // glibc's cached id is the word that the kernel clears when the thread exits.
  invoke_system_call(SYS_prctl, PR_GET_TID_ADDRESS, &state.cached_id);
  invoke_system_call(SYS_prctl, PR_GET_NAME, state.name.data());
  invoke_system_call(SYS_get_robust_list, 0, &state.robust_list, &state.robust_list_size);
  invoke_system_call(SYS_sched_getattr, 0, &state.scheduling, sizeof state.scheduling, 0);
  invoke_system_call(SYS_sched_getaffinity, 0, sizeof state.affinity, &state.affinity);
  invoke_system_call(SYS_getcpu, &state.cpu);
  state.pending_signals = read_pending_signals();
  if (context == nullptr) return;
  state.has_tile_registers = has_tile_registers(*context);
  state.must_keep_cached_id = may_be_taking_lock(state, *context);
}

[[gnu::noinline]] bool run_as_resumable(ThreadState& state, void (*body)(void*), void* argument) {
  if (__builtin_setjmp(state.jump_buffer.data()) != 0) return true;
  std::uintptr_t stack_pointer = 0;
  asm volatile("mov %%rsp, %0" : "=r"(stack_pointer));
  state.free_stack_end = (stack_pointer - kRedZoneSize) & -kStackAlignment;
  body(argument);
  return false;
}

[[gnu::noinline]] void resume_as_calling_thread(ThreadState& state) {
  state.id = static_cast<pid_t>(invoke_system_call(SYS_set_tid_address, state.cached_id));
  invoke_system_call(SYS_set_robust_list, state.robust_list, state.robust_list_size);
  invoke_system_call(SYS_prctl, PR_SET_NAME, state.name.data());
  invoke_system_call(SYS_sched_setattr, 0, &state.scheduling, 0);
  restore_affinity(state.affinity);
  update_restartable_sequences(0);
  __builtin_longjmp(state.jump_buffer.data(), 1);
}

bool resume_as_new_thread(ThreadState& state) {
  constexpr int kFlags =
      CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM | CLONE_SETTLS;
  const auto resume = [](void* argument) -> int { resume_as_calling_thread(*static_cast<ThreadState*>(argument)); };
  return ::clone(resume, reinterpret_cast<void*>(state.free_stack_end), kFlags, &state, nullptr, state.thread_pointer,
                 nullptr) > 0;
}

void unregister_restartable_sequences() { update_restartable_sequences(RSEQ_FLAG_UNREGISTER); }

}  // namespace libra::image
