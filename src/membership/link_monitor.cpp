#include "membership/link_monitor.h"

#include <algorithm>
#include <utility>

namespace libra::membership {
namespace {

constexpr int kLikelyCoordinatorCount = 2;
// New connections are slower than heartbeats on an overloaded host, and after a cut.
constexpr Duration kBlockageAllowance = std::chrono::seconds(8);
constexpr Duration kBlockageReportLifetime = std::chrono::seconds(2);
// Two reply windows.
constexpr int kVerdictTickCount = 8;

}  // namespace

LinkMonitor::LinkMonitor(AgentRuntime& runtime, const View& view, const std::vector<int>& neighbors,
                         const Leases& leases)
    : runtime_(runtime),
      view_(view),
      leases_(leases),
      active_host_time_(runtime.host.get_time()),
      heard_time_(runtime.get_time()),
      keepalive_period_(get_keepalive_period()) {
  for (const int neighbor : neighbors) links_[neighbor] = {.heard_time = heard_time_, .is_overlay = true};
}

void LinkMonitor::set_linked_nodes(const std::vector<int>& node_indices) {
  const std::set<int> linked(node_indices.begin(), node_indices.end());
  std::erase_if(links_, [&](const auto& entry) { return !entry.second.is_overlay && !linked.contains(entry.first); });
  for (const int node_index : linked) {
    if (view_.is_node(node_index) && node_index != runtime_.get_header().sender_index) {
      links_.try_emplace(node_index, Link{runtime_.get_time()});
    }
  }
}

void LinkMonitor::send_heartbeats(std::uint64_t gossip_digest) {
  detect_own_pause();
  for (const auto& [index, link] : links_) send_heartbeat(index, gossip_digest);
  send_keepalives(gossip_digest);
}

void LinkMonitor::send_heartbeat(int member_index, std::uint64_t gossip_digest) {
  const double silence_s = convert_to_seconds(runtime_.get_elapsed(links_.at(member_index).heard_time));
  runtime_.send(view_.get_member(member_index),
                Heartbeat{false, silence_s, gossip_digest, leases_.create_renewal(member_index)});
}

void LinkMonitor::send_keepalives(std::uint64_t gossip_digest) {
  if (std::exchange(keepalive_period_, get_keepalive_period()) == get_keepalive_period()) return;
  for (int index = 0; index < std::min(kLikelyCoordinatorCount, view_.get_node_count()); ++index) {
    if (index == runtime_.get_header().sender_index || links_.contains(index)) continue;
    // A reply is not answered, which halves the cost at the recipient.
    runtime_.send(view_.get_member(index), Heartbeat{true, 0, gossip_digest});
  }
}

// The members' periods are staggered, and do not restart with an epoch.
std::int64_t LinkMonitor::get_keepalive_period() const {
  const Duration offset = kKeepaliveInterval * runtime_.get_header().sender_index / view_.get_member_count();
  return (runtime_.get_time().time_since_epoch() + offset) / kKeepaliveInterval;
}

void LinkMonitor::handle_heartbeat(int sender_index, const Heartbeat& heartbeat, std::uint64_t gossip_digest) {
  heard_time_ = runtime_.get_time();
  detect_own_pause();
  if (pause_ && runtime_.get_elapsed(pause_->end_time) < kVerdictTickCount * runtime_.get_tick())
    pause_->has_witness |=
        heartbeat.silence_s >= convert_to_seconds(runtime_.get_silence_limit() - 2 * runtime_.get_tick());
  if (const auto entry = links_.find(sender_index); entry != links_.end()) {
    entry->second.heard_time = heard_time_;
    entry->second.reported_silence_s = heartbeat.silence_s;
  } else if (!heartbeat.is_reply) {
    // Only the sender has this link in use, so it gets no periodic heartbeat from here.
    runtime_.send(view_.get_member(sender_index), Heartbeat{true, 0, gossip_digest});
  }
}

// Several links lead to one node, and the longest blockage counts.
void LinkMonitor::record_blockage(int node_index, Duration blocked_time) {
  if (!view_.is_node(node_index) || node_index == runtime_.get_header().sender_index) return;
  Blockage& blockage = blockages_[node_index];
  if (blocked_time >= blockage.blocked_time || runtime_.get_elapsed(blockage.report_time) >= kBlockageReportLifetime)
    blockage = {runtime_.get_time(), blocked_time};
}

std::map<int, double> LinkMonitor::list_blockage_silences_s() const {
  std::map<int, double> silences_s;
  for (const auto& [index, blockage] : blockages_) {
    if (runtime_.get_elapsed(blockage.report_time) < kBlockageReportLifetime)
      silences_s[index] = convert_to_seconds(blockage.blocked_time - kBlockageAllowance);
  }
  return silences_s;
}

void LinkMonitor::detect_own_pause() {
  const TimePoint host_time = runtime_.host.get_time();
  const Duration gap = host_time - std::exchange(active_host_time_, host_time);
  if (gap >= runtime_.get_silence_limit()) pause_ = {runtime_.get_time(), gap};
}

std::optional<Duration> LinkMonitor::find_own_pause() const {
  if (!pause_ || !pause_->has_witness ||
      runtime_.get_elapsed(pause_->end_time) < kVerdictTickCount * runtime_.get_tick())
    return std::nullopt;
  return pause_->duration;
}

std::map<int, double> LinkMonitor::list_silences_s() const {
  const double threshold_s = convert_to_seconds(runtime_.get_silence_limit() / 4);
  std::map<int, double> silences_s;
  for (const auto& [index, link] : links_) {
    if (get_silence_s(link) >= threshold_s) silences_s[index] = get_silence_s(link);
  }
  for (const auto& [index, silence_s] : list_blockage_silences_s()) {
    if (silence_s >= threshold_s) silences_s[index] = std::max(silences_s[index], silence_s);
  }
  return silences_s;
}

double LinkMonitor::get_relative_silence(int member_index) const {
  return get_silence_s(links_.at(member_index)) / convert_to_seconds(runtime_.get_silence_limit());
}

double LinkMonitor::get_longest_relative_node_silence() const {
  double longest_silence = 0;
  for (const auto& [index, link] : links_) {
    if (view_.is_node(index)) longest_silence = std::max(longest_silence, get_relative_silence(index));
  }
  for (const auto& [index, silence_s] : list_blockage_silences_s())
    longest_silence = std::max(longest_silence, silence_s / convert_to_seconds(runtime_.get_silence_limit()));
  return longest_silence;
}

Duration LinkMonitor::get_isolation() const { return runtime_.get_elapsed(heard_time_); }

double LinkMonitor::get_silence_s(const Link& link) const {
  return std::max(convert_to_seconds(runtime_.get_elapsed(link.heard_time)), link.reported_silence_s);
}

}  // namespace libra::membership
