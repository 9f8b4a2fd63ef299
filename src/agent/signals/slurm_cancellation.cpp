#include "agent/signals/slurm_cancellation.h"

#include "process/slurm_query.h"

namespace libra {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(10);

// A job stays COMPLETING from a cancellation, a preemption or its time limit until its processes have ended.
bool query_is_cancelled() { return query_slurm_job("%T") == "COMPLETING"; }

}  // namespace

SlurmCancellationQuery::SlurmCancellationQuery(EventLoop& loop, std::function<void(bool)> on_answer)
    : on_answer_(std::move(on_answer)),
      answer_(std::async(std::launch::async, query_is_cancelled)),
      poll_timer_(loop, [this] { poll_answer(); }) {
  poll_timer_.start_after(kPollInterval);
}

void SlurmCancellationQuery::poll_answer() {
  if (answer_.wait_for(Duration::zero()) != std::future_status::ready) return poll_timer_.start_after(kPollInterval);
  on_answer_(answer_.get());
}

}  // namespace libra
