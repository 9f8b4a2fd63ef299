#include "transport/home_core.h"

#include <sched.h>

namespace libra {

HomeCore::HomeCore(const NodeSegment& segment, int local_index) {
  cpu_set_t allowed;
  const int rank_count = segment.get_local_rank_count();
  const bool is_only_node_of_host = segment.get_configuration().host_process_count == rank_count + 1;
  if (!is_only_node_of_host || ::sched_getaffinity(0, sizeof allowed, &allowed) < 0) return;
  const int core_count = CPU_COUNT(&allowed);
  if (core_count != segment.get_usable_core_count() || core_count == 1 || rank_count < core_count) return;
  for (int skipped_count = local_index * core_count / rank_count; !CPU_ISSET(core_, &allowed) || skipped_count-- > 0;)
    ++core_;
  check_core(Clock::now());
}

void HomeCore::check_core(TimePoint now) {
  next_check_time_ = now + std::chrono::milliseconds(10);
  cpu_set_t allowed;
  if (::sched_getcpu() == core_ || ::sched_getaffinity(0, sizeof allowed, &allowed) < 0 || !CPU_ISSET(core_, &allowed))
    return;
  cpu_set_t home;
  CPU_ZERO(&home);
  CPU_SET(core_, &home);
  ::sched_setaffinity(0, sizeof home, &home);
  ::sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace libra
