#pragma once

#include <csignal>
#include <functional>
#include <vector>

#include "base/file_descriptor.h"
#include "network/event_loop.h"

namespace libra {

bool is_signal_ignored(int signal_number);

// Also for the threads that the caller starts later.
sigset_t block_signals(const std::vector<int>& signal_numbers);

// Ends this process by a signal that it has blocked or ignored.
void raise_with_default_action(int signal_number);

struct SignalEvent {
  int number;
  pid_t sender_pid;  // 0 for the kernel
  int value;         // from sigqueue()
};

// Blocks signals and handles them on an event loop. Create it before any thread starts.
class SignalReader {
 public:
  SignalReader(EventLoop& loop, const std::vector<int>& signal_numbers,
               std::function<void(const SignalEvent&)> handler);

 private:
  FileDescriptor descriptor_;
  Watch watch_;
};

}  // namespace libra
