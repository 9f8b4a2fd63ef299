#pragma once

#include <sched.h>

#include <array>
#include <vector>

namespace libra {

// The operating system's numbers of hardware threads, in ascending order.
using CpuList = std::vector<int>;

// An affinity mask as large as Linux's limit; cpu_set_t alone holds 1024 CPUs.
class CpuMask {
 public:
  explicit CpuMask(const CpuList& cpus) {
    for (const int cpu : cpus) CPU_SET_S(cpu, sizeof sets_, sets_.data());
  }

  // Returns the CPUs on which the calling thread may run. Throws Error if the kernel refuses.
  static CpuList list_allowed_cpus();

  // Binds the calling thread. It is async-signal-safe, and sets errno if it returns false.
  bool apply() const { return ::sched_setaffinity(0, sizeof sets_, sets_.data()) == 0; }

 private:
  static constexpr int kMaxCpuCount = 8192;

  std::array<cpu_set_t, kMaxCpuCount / CPU_SETSIZE> sets_{};
};

}  // namespace libra
