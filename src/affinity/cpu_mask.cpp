#include "affinity/cpu_mask.h"

#include "base/error.h"

namespace libra {

CpuList CpuMask::list_allowed_cpus() {
  CpuMask mask({});
  check_system_call(::sched_getaffinity(0, sizeof mask.sets_, mask.sets_.data()), "sched_getaffinity");
  CpuList cpus;
  for (int cpu = 0; cpu < kMaxCpuCount; ++cpu) {
    if (CPU_ISSET_S(cpu, sizeof mask.sets_, mask.sets_.data())) cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace libra
