#include "profile/job_profile.h"

#include <functional>
#include <numeric>
#include <set>

namespace libra {
namespace {

void add_seconds(ActivitySeconds& total, const ActivitySeconds& addend) {
  std::ranges::transform(total, addend, total.begin(), std::plus());
}

// Equal entries keep their order, so the lowest index comes first.
void merge_slowest_entries(std::vector<ProfileEntry>& entries, const std::vector<ProfileEntry>& others) {
  entries.insert(entries.end(), others.begin(), others.end());
  std::ranges::stable_sort(entries, std::greater(), [](const ProfileEntry& entry) {
    return entry.seconds[static_cast<std::size_t>(Activity::kComputing)];
  });
  entries.resize(std::min(entries.size(), kSlowestEntryCount));
}

void merge_slowest_links(std::vector<LinkProfile>& links, const std::vector<LinkProfile>& others) {
  links.insert(links.end(), others.begin(), others.end());
  std::ranges::stable_sort(links, std::greater(), &LinkProfile::compute_delay_s);
  links.resize(std::min(links.size(), kSlowestEntryCount));
}

// Each host keeps its lowest speed.
void merge_slow_hosts(std::vector<SlowHostProfile>& hosts, const std::vector<SlowHostProfile>& others) {
  constexpr std::size_t kMaxSlowHostCount = 16;
  hosts.insert(hosts.end(), others.begin(), others.end());
  std::ranges::stable_sort(hosts, {}, &SlowHostProfile::relative_speed);
  std::set<std::string> names;
  std::erase_if(hosts, [&](const SlowHostProfile& host) { return !names.insert(host.host_name).second; });
  hosts.resize(std::min(hosts.size(), kMaxSlowHostCount));
}

AttemptProfile create_rank_profile(int rank, const std::string& host_name, const RankMeter& meter) {
  ActivitySeconds seconds{};
  std::ranges::transform(meter.get_durations(), seconds.begin(), convert_to_seconds);
  return {
      .rank_count = 1,
      .total_seconds = seconds,
      .slowest_ranks = {{rank, host_name, seconds}},
      .peak_unexpected = {meter.get_peak_unexpected_byte_count(), rank},
      .fabric = {.rank_count = meter.get_fabric_byte_count() > 0 ? 1 : 0, .byte_count = meter.get_fabric_byte_count()}};
}

}  // namespace

void SaveProfile::append(const SaveProfile& later) {
  count += later.count;
  total_s += later.total_s;
  longest_s = std::max(longest_s, later.longest_s);
  compared_s += later.compared_s;
  delay_s += later.delay_s;
}

void FabricProfile::merge(const FabricProfile& other) {
  if (provider.empty()) provider = other.provider;
  rank_count += other.rank_count;
  byte_count += other.byte_count;
}

void AttemptProfile::merge(const AttemptProfile& other) {
  rank_count += other.rank_count;
  node_count = std::max(node_count, other.node_count);
  add_seconds(total_seconds, other.total_seconds);
  merge_slowest_entries(slowest_ranks, other.slowest_ranks);
  merge_slowest_entries(slowest_nodes, other.slowest_nodes);
  peak_unexpected = std::max(peak_unexpected, other.peak_unexpected);
  elapsed_s = std::max(elapsed_s, other.elapsed_s);
  job_elapsed_s = std::max(job_elapsed_s, other.job_elapsed_s);
  unsaved_s = std::max(unsaved_s, other.unsaved_s);
  preparation_s = std::max(preparation_s, other.preparation_s);
  if (std::pair(other.saves.count, other.saves.total_s) > std::pair(saves.count, saves.total_s)) saves = other.saves;
  move_pause.merge(other.move_pause);
  merge_slow_hosts(slow_hosts, other.slow_hosts);
  merge_slowest_links(slowest_links, other.slowest_links);
  link_count += other.link_count;
  total_round_trip_s += other.total_round_trip_s;
  fabric.merge(other.fabric);
}

void AttemptProfile::set_links(const std::vector<LinkProfile>& links) {
  merge_slowest_links(slowest_links, links);
  link_count = static_cast<int>(links.size());
  for (const LinkProfile& link : links) total_round_trip_s += link.round_trip_s;
}

ActivitySeconds AttemptProfile::compute_mean_seconds() const {
  ActivitySeconds means = total_seconds;
  for (double& mean : means) mean /= std::max(rank_count, 1);
  return means;
}

AttemptProfile create_node_profile(int node_index, const std::string& host_name, int first_rank,
                                   std::span<const RankMeter> meters) {
  AttemptProfile node;
  std::vector<SampledSteps> rank_steps;
  for (int index = 0; index < std::ssize(meters); ++index) {
    if (!meters[index].has_started()) continue;
    node.merge(create_rank_profile(first_rank + index, host_name, meters[index]));
    const StepSampler& steps = meters[index].get_steps();
    rank_steps.push_back({steps.get_step_count(), {steps.get_samples().begin(), steps.get_samples().end()}});
  }
  if (node.rank_count > 0) node.slowest_nodes = {{node_index, host_name, node.compute_mean_seconds()}};
  node.steps = merge_rank_steps(std::move(rank_steps));
  node.steps.node_number = node_index;
  node.steps.host_name = host_name;
  return node;
}

void JobProfile::append_attempt(int attempt_restart_count, int attempt_move_count,
                                std::span<const AttemptProfile> nodes) {
  AttemptProfile attempt;
  std::vector<SampledSteps> node_steps;
  for (const AttemptProfile& node : nodes) {
    attempt.merge(node);
    node_steps.push_back(node.steps);
  }
  const bool is_first = elapsed_s == 0;
  const bool is_restart = std::exchange(restart_count, attempt_restart_count) < attempt_restart_count;
  move_count = attempt_move_count;
  // The time between the attempts is known unless every agent of the first one has been replaced.
  const double gap_s = std::max(attempt.job_elapsed_s - elapsed_s - attempt.elapsed_s, 0.0);
  elapsed_s += gap_s + attempt.elapsed_s;
  if (!is_first && is_restart) recovery_s += gap_s + attempt.preparation_s;
  move_pauses.append(attempt.move_pause);
  longest_move_pause_s = std::max(longest_move_pause_s, attempt.move_pause.get_total_s());
  if (is_restart) discarded_s += std::exchange(unsaved_s, 0);
  unsaved_s = attempt.unsaved_s + (attempt.saves.count > 0 ? 0 : unsaved_s);
  add_seconds(mean_seconds, attempt.compute_mean_seconds());
  saves.append(attempt.saves);
  merge_slow_hosts(slow_hosts, attempt.slow_hosts);
  if (StepTable table = create_step_table(std::move(node_steps)); table.sample_count > 0) steps = std::move(table);
  peak_unexpected = std::max(peak_unexpected, attempt.peak_unexpected);
  last_attempt = attempt;
}

double JobProfile::compute_remaining_seconds() const {
  return std::max(0.0, elapsed_s - std::reduce(mean_seconds.begin(), mean_seconds.end()));
}

}  // namespace libra
