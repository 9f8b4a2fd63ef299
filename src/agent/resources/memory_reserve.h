// Memory that an agent holds for the ranks of its next attempt, and frees as they allocate theirs. A virtual machine
// returns free memory to its host within 2 s, and the next access to it costs over 4 s per GB
// (journal/recovery-time.md).
#pragma once

#include <atomic>
#include <thread>

#include "base/bytes.h"

namespace libra {

class MemoryReserve {
 public:
  // Allocates the pages in the background. It frees them when memory gets scarce, and holds nothing after an error or
  // under a limit on the address space, which the agent needs for the attempt.
  explicit MemoryReserve(std::size_t byte_count);
  MemoryReserve(const MemoryReserve&) = delete;
  MemoryReserve& operator=(const MemoryReserve&) = delete;
  ~MemoryReserve();

  // Frees the pages in the background at the pace at which the host's free memory is used, and all within 3 s.
  // On return the kernel can already take any of them, so they never cause a shortage.
  void start_release();
  bool is_release_started() const { return is_release_started_; }
  // Of all reserves of this process. The kernel counts these bytes as used, but ranks can have them.
  static std::size_t get_total_held_size() { return total_held_size_; }

 private:
  void start_thread(void (MemoryReserve::*function)(const std::stop_token&));
  void hold_pages(const std::stop_token& stop_token);
  void release_gradually(const std::stop_token& stop_token);
  void unmap_prefix(std::size_t byte_count);
  void set_held_size(std::size_t byte_count);

  static inline std::atomic<std::size_t> total_held_size_ = 0;
  // Both belong to the thread while there is one.
  MutableByteView mapping_;
  std::size_t held_size_ = 0;
  bool is_release_started_ = false;
  std::jthread thread_;
};

}  // namespace libra
