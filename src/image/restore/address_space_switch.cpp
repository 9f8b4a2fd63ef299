#include "image/restore/address_space_switch.h"

#include <asm/prctl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/error.h"
#include "image/capture/refusal.h"
#include "image/capture/thread_state.h"

// It takes the list, the list for a failure, the stack, the entry function and its argument. Number -1 ends a list.
extern "C" [[gnu::visibility("hidden")]] const char libra_switch_code[], libra_switch_code_end[];
asm(R"(
  .pushsection .rodata
libra_switch_code:
  mov %rdi, %rbx
  mov %rsi, %r12
  mov %rdx, %rsp
  mov %rcx, %r13
  mov %r8, %r14
1:
  mov (%rbx), %rax
  test %rax, %rax
  js 2f
  mov 8(%rbx), %rdi
  mov 16(%rbx), %rsi
  mov 24(%rbx), %rdx
  mov 32(%rbx), %r10
  mov 40(%rbx), %r8
  syscall
  add $48, %rbx
  cmp $-4096, %rax
  jbe 1b
  mov %r12, %rbx
  add $48, %r12
  jmp 1b
2:
  mov %r14, %rdi
  xor %ebp, %ebp
  call *%r13
libra_switch_code_end:
  .popsection
)");

namespace libra::image {
namespace {

constexpr std::uintptr_t kUserSpaceEnd = 0x7fff'ffff'f000;

struct SystemCall {
  long number;
  std::array<std::uintptr_t, 5> arguments;
};
static_assert(sizeof(SystemCall) == 48);

using SwitchFunction = void (*)(const SystemCall* calls, const SystemCall* failure_calls, std::uintptr_t stack,
                                std::uintptr_t entry, const Handover* handover);

// The range has the code in its first page, then the copies, and the stack at its end.
class WorkRange {
 public:
  explicit WorkRange(AddressRange range) : range_(range), position_(range.begin + kPageSize) {}

  template <typename T>
  std::span<const T> copy_array(std::span<const T> elements) {
    auto* const copy = reinterpret_cast<T*>(position_);
    position_ += round_up(elements.size_bytes(), kCacheLineSize);
    LIBRA_ASSERT(position_ + 64 * kKiB <= range_.end);
    std::uninitialized_copy(elements.begin(), elements.end(), copy);
    return {copy, elements.size()};
  }

  template <typename T>
  std::uintptr_t copy_object(const T& object) {
    return reinterpret_cast<std::uintptr_t>(copy_array(std::span(&object, 1)).data());
  }

  SwitchFunction copy_code() const {
    auto* const code = reinterpret_cast<char*>(range_.begin);
    std::copy(libra_switch_code, libra_switch_code_end, code);
    check_system_call(::mprotect(code, kPageSize, PROT_READ | PROT_EXEC), "make the restorer's code executable");
    return reinterpret_cast<SwitchFunction>(code);
  }

 private:
  AddressRange range_;
  std::uintptr_t position_;
};

std::vector<SystemCall> plan_calls(const ImageHeader& header, const StagedMemory& memory, WorkRange& work) {
  std::vector<SystemCall> calls;
  const auto add_move = [&](const MappingMove& move) {
    const std::size_t size = move.source.get_size();
    calls.push_back({SYS_mremap, {move.source.begin, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, move.destination}});
  };
  std::ranges::for_each(memory.kernel_moves, add_move);
  std::vector<AddressRange> retained_ranges = memory.retained_ranges;
  std::ranges::sort(retained_ranges, {}, &AddressRange::begin);
  retained_ranges.push_back({kUserSpaceEnd, kUserSpaceEnd});
  std::uintptr_t address = 0;
  for (const AddressRange& range : retained_ranges) {
    if (range.begin > address) calls.push_back({SYS_munmap, {address, range.begin - address}});
    address = range.end;
  }
  std::ranges::for_each(memory.image_moves, add_move);
  calls.push_back(
      {SYS_prctl, {PR_SET_MM, PR_SET_MM_MAP, work.copy_object(header.memory_bounds), sizeof(prctl_mm_map)}});
  calls.push_back({SYS_arch_prctl, {ARCH_SET_FS, header.thread_pointer}});
  calls.push_back({-1});
  return calls;
}

}  // namespace

void switch_address_space(const ImageHeader& header, const StagedMemory& memory, Handover handover) {
  WorkRange work(memory.work_range);
  handover.vdso_address = memory.vdso_address;
  handover.work_address = memory.work_range.begin;
  handover.work_byte_count = memory.work_range.get_size();
  handover.inherited_files = work.copy_array(handover.inherited_files);
  handover.epoll_watches = work.copy_array(handover.epoll_watches);
  handover.lock_owner_ids = work.copy_array<pid_t>(memory.lock_owner_ids);
  Refusal refusal;
  refusal.record("the kernel refused to move the image's memory to its addresses, or to set the bounds of its heap");
  const std::array<SystemCall, 2> failure_calls{
      {{SYS_write,
        {static_cast<std::uintptr_t>(handover.image_socket), work.copy_object(refusal.create_message(handover.round)),
         sizeof(ImageMessage)}},
       {SYS_exit_group, {EXIT_FAILURE}}}};
  const SystemCall* const calls = work.copy_array<SystemCall>(plan_calls(header, memory, work)).data();
  const SwitchFunction run_switch = work.copy_code();
  unregister_restartable_sequences();
  run_switch(calls, work.copy_array<SystemCall>(failure_calls).data(), memory.work_range.end, header.entry_address,
             work.copy_array<Handover>({&handover, 1}).data());
  __builtin_unreachable();
}

}  // namespace libra::image
