#include "agent/resources/rank_size_meter.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "base/bytes.h"
#include "process/process_files.h"
#include "process/process_tree.h"

namespace libra {
namespace {

std::uint64_t read_max_resident_size(int target) {
  rusage usage{};
  ::getrusage(target, &usage);
  return usage.ru_maxrss * kKiB;
}

}  // namespace

void RankSizeMeter::measure_running_processes() {
  for (const pid_t pid : list_descendants(::getpid())) record_size(read_peak_resident_size(pid));
}

// At exec the kernel charges a child with the peak of this process, which includes the MemoryReserve for all ranks. So
// the peak of the reaped children is that of a rank only if it is clearly higher; the kernel's counters are inexact.
std::uint64_t RankSizeMeter::get_peak_size() const {
  const std::uint64_t reaped_size = read_max_resident_size(RUSAGE_CHILDREN);
  const std::uint64_t own_size = read_max_resident_size(RUSAGE_SELF);
  return std::max(peak_size_, reaped_size > own_size + own_size / 8 ? reaped_size : 0);
}

}  // namespace libra
