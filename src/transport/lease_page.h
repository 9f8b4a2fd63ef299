// The shared memory through which an agent gives one rank the lease of its node. It is apart from the node segment
// because the rank needs it before MPI_Init.
#pragma once

#include <atomic>
#include <ctime>

#include "base/memory_mapping.h"

namespace libra {

// Not set in a job that needs no leases.
inline constexpr const char* kLeaseDescriptorVariable = "LIBRA_LEASE_FD";

// It advances while the machine is suspended.
inline constexpr clockid_t kLeaseClock = CLOCK_BOOTTIME;

inline double read_lease_clock_s() {
  timespec time{};
  ::clock_gettime(kLeaseClock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

struct LeasePage {
  std::atomic<double> expiry_time_s;  // written by the agent
  // The threads that have found the lease expired. They may have stopped the rank, and need SIGCONT after a renewal.
  std::atomic<int> blocked_thread_count;
};

class LeaseMapping {
 public:
  explicit LeaseMapping(int descriptor) : mapping_(descriptor, 0, sizeof(LeasePage)) {}

  LeasePage& get_page() const { return *reinterpret_cast<LeasePage*>(mapping_.get_bytes().data()); }

 private:
  MemoryMapping mapping_;
};

}  // namespace libra
