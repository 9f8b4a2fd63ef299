#include "agent/resources/rank_size_service.h"

#include "membership/overlay.h"

namespace libra {
namespace {

constexpr Duration kMinInterval = std::chrono::seconds(2);
// Bounds the cost of the measurements on a node with many ranks.
constexpr int kMinIntervalPerMeasurementTime = 2000;
constexpr Duration kMaxInterval = std::chrono::seconds(30);

}  // namespace

RankSizeService::RankSizeService(EventLoop& loop, RankSizeMeter& meter, Sender send_notice)
    : meter_(meter), send_notice_(std::move(send_notice)), timer_(loop, [this] { report_growth(); }) {}

void RankSizeService::start_attempt(const Roster& roster, int node_index) {
  const int node_count = static_cast<int>(roster.nodes.size());
  neighbors_.clear();
  for (const int index : membership::list_overlay_neighbors(node_index, node_count, node_count))
    neighbors_.push_back(roster.nodes[index]);
  shared_size_ = 0;
  neighbors_.empty() ? timer_.cancel() : timer_.start_after(kMinInterval);
}

void RankSizeService::handle_notice(const RankSizeNotice& notice) {
  meter_.record_size(notice.byte_count);
  shared_size_ = std::max(shared_size_, notice.byte_count);
}

void RankSizeService::report_growth() {
  const TimePoint start_time = Clock::now();
  meter_.measure_running_processes();
  timer_.start_after(
      std::clamp(kMinIntervalPerMeasurementTime * (Clock::now() - start_time), kMinInterval, kMaxInterval));
  const std::uint64_t size = meter_.get_peak_size();
  if (size <= shared_size_ + shared_size_ / 8) return;
  shared_size_ = size;
  for (const Member& neighbor : neighbors_) send_notice_(neighbor, {size});
}

}  // namespace libra
