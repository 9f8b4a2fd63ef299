// A wrapper is a process between the agent and a rank, such as a shell that runs a script. It is saved with the rank,
// so that the commands which follow the program run after a restore too.
//
// While a wrapper is blocked in a wait for a child, src/wrapper_image has a handler for kFreezeSignal. The frozen child
// sends it that signal with the name of a listening socket. The wrapper connects, receives the child's Inheritance, and
// then answers one round of image_protocol.h, in which the child acts as the agent.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <cstdint>

namespace libra::image {

// The si_code of that signal, which no other use of the signal has.
inline constexpr int kWrapperRequestCode = SI_MESGQ;

// A restored wrapper sends it to its child, whose restore then starts.
inline constexpr int kWrapperRestoredSignal = SIGUSR1;

struct WrapperRequest {
  pid_t child_pid;
  std::uint64_t socket_name;  // the start of sun_path
};

// The size of the address of a socket that the kernel has named.
inline constexpr unsigned kWrapperAddressSize = sizeof(std::uint16_t) + 6;

// Serves the request, and updates its child_pid in a restored wrapper.
using WrapperFunction = void (*)(WrapperRequest& request, void (*prepare_thaw)());

}  // namespace libra::image
