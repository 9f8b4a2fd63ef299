#include "storage/holder_selection.h"

#include <algorithm>
#include <numeric>

namespace libra::storage {
namespace {

// A shorter code costs the other nodes more than the skipped ones gain.
constexpr int kMinDataCount = 6;
// A node with less load has enough idle time, and a smaller difference from the median is noise.
constexpr int kMinBusyPercent = 60;
constexpr int kMinExcessPercent = 5;

}  // namespace

// The sender counts among the busiest, so that all senders of a group skip the same nodes.
HolderPositions select_holder_positions(int own_busy_percent, const std::vector<int>& busy_percents, int data_count) {
  if (data_count <= kMinDataCount) return {};
  std::vector<int> descending_percents = busy_percents;
  descending_percents.push_back(own_busy_percent);
  std::ranges::sort(descending_percents, std::greater());
  const int threshold = std::max({kMinBusyPercent, descending_percents[data_count - kMinDataCount] + 1,
                                  descending_percents[descending_percents.size() / 2] + kMinExcessPercent});
  HolderPositions positions(busy_percents.size());
  std::iota(positions.begin(), positions.end(), 0);
  if (std::erase_if(positions, [&](int position) { return busy_percents[position] >= threshold; }) == 0) return {};
  // The least busy ones get the parity, which is the most expensive to recompute for a holder that lags.
  std::ranges::stable_sort(positions, std::greater(), [&](int position) { return busy_percents[position]; });
  return positions;
}

HolderSelector::HolderSelector(const Environment& environment, LaneGroup& lanes)
    : environment_(environment),
      lanes_(lanes),
      holders_(environment.options.get_layout().list_holders(environment.options.node_index)),
      may_skip_(!holders_.empty() &&
                environment.options.get_layout().get_data_count(environment.options.node_index) > kMinDataCount) {}

void HolderSelector::select_holders(std::uint64_t byte_count, SelectionHandler handler) {
  lane_count_ = lanes_.prepare_lanes(lanes_.select_lane_count(byte_count));
  if (holders_.empty() || (byte_count <= environment_.options.max_unpaced_size && lane_count_ == 1))
    return handler({{}, lane_count_});
  handler_ = std::move(handler);
  for (const int holder : holders_) send_to_peer(environment_.network, holder, LoadRequest{lane_count_});
}

void HolderSelector::select_lanes(std::uint64_t byte_count, const std::function<void(int)>& handler) {
  lane_count_ = lanes_.prepare_lanes(lanes_.select_lane_count(byte_count));
  if (holders_.empty() || lane_count_ == 1) return handler(lane_count_);
  handler_ = [handler](const HolderSelection& selection) { handler(selection.lane_count); };
  for (const int holder : holders_) send_to_peer(environment_.network, holder, LoadRequest{lane_count_, true});
}

void HolderSelector::handle_request(int source, const LoadRequest& request) {
  send_to_peer(environment_.network, source,
               LoadReply{environment_.get_busy_percent(), lanes_.prepare_lanes(request.lane_count)});
}

void HolderSelector::handle_reply(int source, const LoadReply& reply) {
  busy_percents_[source] = reply.busy_percent;
  lane_count_ = std::min(lane_count_, reply.lane_count);
  if (busy_percents_.size() < holders_.size()) return;
  std::vector<int> busy_percents(holders_.size());
  std::ranges::transform(holders_, busy_percents.begin(), [this](int holder) { return busy_percents_.at(holder); });
  busy_percents_.clear();
  const int data_count = environment_.options.get_layout().get_data_count(environment_.options.node_index);
  HolderSelection selection{.lane_count = lane_count_};
  if (may_skip_)
    selection.positions = select_holder_positions(environment_.get_busy_percent(), busy_percents, data_count);
  std::exchange(handler_, nullptr)(std::move(selection));
}

}  // namespace libra::storage
