// Memory that an agent holds for the ranks of its next attempt, and frees just before they start. A virtual machine
// returns free memory to its host within seconds, and the next access to it costs over 4 s per GB
// (journal/recovery-time.md).
#pragma once

#include <thread>

#include "base/bytes.h"

namespace libra {

class MemoryReserve {
 public:
  // Allocates the pages on a thread of its own, which the destructor interrupts. It stops when memory gets scarce, and
  // holds nothing after an error or under a limit on the address space, which the agent needs for the attempt.
  explicit MemoryReserve(std::size_t byte_count);
  MemoryReserve(const MemoryReserve&) = delete;
  MemoryReserve& operator=(const MemoryReserve&) = delete;
  ~MemoryReserve();

 private:
  void touch_pages(const std::stop_token& stop_token) const;

  MutableByteView mapping_;
  std::jthread thread_;
};

}  // namespace libra
