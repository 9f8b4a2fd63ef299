#include "transport/home_core.h"

namespace libra {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(10);

// The set is empty on an error.
cpu_set_t read_allowed_cores() {
  cpu_set_t allowed;
  CPU_ZERO(&allowed);
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  return allowed;
}

// Counts cyclically from `first_core` in a set that is not empty.
int select_core(const cpu_set_t& cores, int first_core, int index) {
  int core = first_core;
  while (!CPU_ISSET(core, &cores) || index-- > 0) core = (core + 1) % CPU_SETSIZE;
  return core;
}

void move_to_core(int core, const cpu_set_t& allowed) {
  if (!CPU_ISSET(core, &allowed)) return;
  cpu_set_t single_core;
  CPU_ZERO(&single_core);
  CPU_SET(core, &single_core);
  ::sched_setaffinity(0, sizeof single_core, &single_core);
  ::sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace

// A rank that is bound, or limited by a CPU quota, has another core count than the node and is left alone.
HomeCore::HomeCore(const NodeSegment& segment, int local_index) : segment_(segment), local_index_(local_index) {
  const cpu_set_t allowed = read_allowed_cores();
  const int core_count = CPU_COUNT(&allowed);
  if (core_count != segment.get_usable_core_count() || core_count <= 1) return;
  const NodeConfiguration& node = segment.get_configuration();
  const bool is_whole_job = !segment.has_other_hosts();
  if (!is_whole_job && node.host_process_count != segment.get_local_rank_count() + 1) return;
  const int rank_count = is_whole_job ? node.placement.get_rank_count() : segment.get_local_rank_count();
  const int rank_index = local_index + (is_whole_job ? segment.get_first_rank() : 0);
  if (rank_count >= core_count) home_ = select_core(allowed, 0, rank_index * core_count / rank_count);
  check_core(Clock::now());
}

void HomeCore::check_core(TimePoint now) {
  next_check_time_ = now + kCheckInterval;
  const int current_core = ::sched_getcpu();
  if (current_core < 0 || current_core >= CPU_SETSIZE || current_core == home_) return;
  const cpu_set_t allowed = read_allowed_cores();
  const int core = home_ ? *home_ : find_core_without_rank(current_core, allowed).value_or(current_core);
  if (core != current_core) move_to_core(core, allowed);
  segment_.get_rank_status(local_index_).core_number.store(core + 1, std::memory_order_relaxed);
}

// Returns nothing unless a lower rank was last seen on `current_core`.
std::optional<int> HomeCore::find_core_without_rank(int current_core, cpu_set_t allowed) const {
  bool is_shared = false;
  for (int index = 0; index < segment_.get_local_rank_count(); ++index) {
    const int core = segment_.get_rank_status(index).core_number.load(std::memory_order_relaxed) - 1;
    if (core >= 0) CPU_CLR(core, &allowed);
    is_shared |= core == current_core && index < local_index_;
  }
  if (!is_shared || CPU_COUNT(&allowed) == 0) return std::nullopt;
  return select_core(allowed, current_core, 0);
}

}  // namespace libra
