// The preloaded library's part of process_tree.h. It depends on the C library alone.
#pragma once

#include <sys/types.h>
#include <ucontext.h>

#include <csignal>
#include <cstdint>

namespace libra::image {

inline constexpr std::size_t kMaxTreeSize = 32;

// Its default action is none, so it is harmless for a process that is just executing another program.
inline constexpr int kTreeRequestSignal = SIGURG;
// The si_code of a request, which no other use of the signal has.
inline constexpr int kTreeRequestCode = SI_MESGQ;
// The size of the address of a socket that the kernel has named. The signal's value is the start of its sun_path.
inline constexpr unsigned kTreeAddressSize = sizeof(std::uint16_t) + 6;

// The preloaded library exports it under this name.
inline constexpr const char* kProcessHooksName = "libra_process_hooks_1";

struct ProcessHooks {
  // From now on, kill and the wait functions apply the previous id to the new process.
  void (*renumber_process)(pid_t previous_pid, pid_t pid, bool is_child);
  // Whether the C library waits for a child by itself, as in pclose, where no id can be translated.
  bool (*has_library_child)();
};

// Runs a member's side of a round, within the signal's handler. It closes `socket`.
using TreeFunction = void (*)(int socket, ucontext_t& context, void (*prepare_thaw)());

}  // namespace libra::image
