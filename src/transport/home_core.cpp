#include "transport/home_core.h"

#include "base/core_set.h"
#include "transport/core_lock.h"

namespace libra {
namespace {

// The load balancer moves ranks all the time if they outnumber the cores.
constexpr Duration kCheckInterval = std::chrono::milliseconds(1);
constexpr Duration kOversubscribedCheckInterval = std::chrono::milliseconds(10);

bool have_ranks_distinct_cores(const NodeSegment& segment, cpu_set_t free_cores) {
  for (int index = 0; index < segment.get_local_rank_count(); ++index) {
    const int core = segment.get_rank_status(index).core_number - 1;
    if (core < 0 || !CPU_ISSET(core, &free_cores)) return false;
    CPU_CLR(core, &free_cores);
  }
  return true;
}

}  // namespace

// A rank that is bound, or limited by a CPU quota, has another core count than the node and is left alone.
HomeCore::HomeCore(const NodeSegment& segment, int local_index)
    : segment_(segment), local_index_(local_index), core_number_(segment.get_rank_status(local_index).core_number) {
  const WaitPolicy policy = segment.get_host_policy().waiting;
  check_interval_ = policy.is_oversubscribed ? kOversubscribedCheckInterval : kCheckInterval;
  const cpu_set_t allowed = read_allowed_cores();
  const int core_count = CPU_COUNT(&allowed);
  if (core_count != policy.usable_core_count || core_count <= 1) return;
  const bool is_whole_job = !policy.has_other_hosts;
  if (!is_whole_job && !policy.is_only_node_on_host) return;
  const int rank_count =
      is_whole_job ? segment.get_configuration().placement.get_rank_count() : segment.get_local_rank_count();
  const int rank_index = local_index + (is_whole_job ? segment.get_first_rank() : 0);
  is_assigned_ = rank_count >= core_count;
  // The ranks adopt a new policy at different times. Homes that have been exchanged stay, or two could end up equal.
  const bool keeps_home = rank_count == core_count && have_ranks_distinct_cores(segment, allowed);
  if (is_assigned_ && !keeps_home) publish_core(select_core(allowed, 0, rank_index * core_count / rank_count));
  check_core(Clock::now());
}

void HomeCore::check_core(TimePoint now) {
  next_check_time_ = now + check_interval_;
  const int current_core = ::sched_getcpu();
  if (is_assigned_) {
    core_ = get_published_core();
    if (core_ != current_core) move_to_published_core();
  } else if (current_core >= 0 && current_core < CPU_SETSIZE) {
    publish_core(core_ = current_core);
    if (has_lower_rank(core_)) try_move_to_spare_core([](int /*core*/) { return true; });
  }
}

void HomeCore::move_to_published_core() const {
  const CoreLock lock(segment_.get_rank_status(local_index_));
  if (const int core = get_published_core(); lock.is_held() && core >= 0) move_to_core(core);
}

bool HomeCore::has_lower_rank(int core) const {
  for (int index = 0; index < local_index_; ++index) {
    if (segment_.get_rank_status(index).core_number.load(std::memory_order_relaxed) == core + 1) return true;
  }
  return false;
}

bool HomeCore::try_move_to_spare_core(const std::function<bool(int)>& is_acceptable) {
  cpu_set_t spare_cores = read_allowed_cores();
  for (int index = 0; index < segment_.get_local_rank_count(); ++index) {
    const int core = segment_.get_rank_status(index).core_number.load(std::memory_order_relaxed) - 1;
    if (core >= 0) CPU_CLR(core, &spare_cores);
  }
  while (CPU_COUNT(&spare_cores) > 0) {
    const int core = select_core(spare_cores, core_, 0);
    if (is_acceptable(core)) {
      publish_core(core_ = core);
      move_to_published_core();
      return true;
    }
    CPU_CLR(core, &spare_cores);
  }
  return false;
}

}  // namespace libra
