#include "agent/signals/slurm_suspension.h"

#include "process/slurm_query.h"

namespace libra {
namespace {

constexpr Duration kObservationInterval = std::chrono::milliseconds(250);

}  // namespace

SlurmSuspension::SlurmSuspension(EventLoop& loop, std::function<bool()> is_rank_stopped)
    : is_rank_stopped_(std::move(is_rank_stopped)),
      timer_(loop, kObservationInterval, [this](Duration) { observe_rank(); }) {}

void SlurmSuspension::observe_rank() {
  if (query_.valid()) {
    if (query_.wait_for(Duration::zero()) != std::future_status::ready) return;
    is_suspended_ = query_.get();
  }
  const bool is_stopped = is_rank_stopped_();
  if (std::exchange(was_stopped_, is_stopped) == is_stopped) return;
  is_suspended_ = is_stopped;
  if (is_stopped) query_ = std::async(std::launch::async, [] { return query_slurm_job("%T") == "SUSPENDED"; });
}

}  // namespace libra
