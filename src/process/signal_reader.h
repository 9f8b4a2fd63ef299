#pragma once

#include <csignal>
#include <functional>
#include <vector>

#include "base/file_descriptor.h"
#include "network/event_loop.h"

namespace libra {

bool is_signal_ignored(int signal_number);

// Blocks signals and handles them on an event loop. Create it before any thread starts.
class SignalReader {
 public:
  SignalReader(EventLoop& loop, const std::vector<int>& signal_numbers, std::function<void(int)> handler);

 private:
  FileDescriptor descriptor_;
  Watch watch_;
};

}  // namespace libra
