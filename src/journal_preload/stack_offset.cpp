// Starts main() at the same offset within a page on all ranks of a job.
//
// The kernel chooses that offset at random for each process. Some offsets make a loop's arrays on the stack alias its
// arrays on the heap, which slows that process for its whole life, and a job runs at the speed of its slowest rank.
// With one offset, only one job in a hundred or so has a slow one. It differs between jobs, and the page stays random.
// This is no part of the journal, but needs a preloaded library too. journal/stack-offset.md has the measurements.
#include <alloca.h>

#include "journal_preload/interposition.h"

#if defined(__x86_64__) || defined(__aarch64__)  // Others pass different arguments.

namespace libra::file_journal {

// NOLINTBEGIN(bugprone-reserved-identifier): the start-up code of every program calls it.
LIBRA_INTERPOSE(int, __libc_start_main,
                (void* main_function, int argument_count, char** arguments, void* initializer, void* finalizer,
                 void* loader_finalizer, void* stack_end)) {
  constexpr std::uintptr_t kAliasingPeriod = 4096;
  constexpr std::uintptr_t kStackAlignment = 16;
  const auto frame_address = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
  const std::uintptr_t offset = is_journal_attached() ? get_node_state().series * kStackAlignment : frame_address;
  void* padding = alloca((frame_address - offset) % kAliasingPeriod + kStackAlignment);
  asm volatile("" : : "r"(padding));
  return get_next___libc_start_main()(main_function, argument_count, arguments, initializer, finalizer,
                                      loader_finalizer, stack_end);
}
// NOLINTEND(bugprone-reserved-identifier)

}  // namespace libra::file_journal

#endif
