#include "profile/job_profile.h"

#include <functional>
#include <numeric>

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

AttemptProfile create_rank_profile(int rank, const std::string& host_name, const RankMeter& meter) {
  ActivitySeconds seconds{};
  std::ranges::transform(meter.get_durations(), seconds.begin(), convert_to_seconds);
  return {.rank_count = 1,
          .total_seconds = seconds,
          .slowest_ranks = {{rank, host_name, seconds}},
          .peak_unexpected = {meter.get_peak_unexpected_byte_count(), rank}};
}

}  // namespace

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
}

ActivitySeconds AttemptProfile::compute_mean_seconds() const {
  ActivitySeconds means = total_seconds;
  for (double& mean : means) mean /= std::max(rank_count, 1);
  return means;
}

AttemptProfile create_node_profile(int node_index, const std::string& host_name, int first_rank,
                                   std::span<const RankMeter> meters) {
  AttemptProfile node;
  for (int index = 0; index < std::ssize(meters); ++index) {
    if (meters[index].has_started()) node.merge(create_rank_profile(first_rank + index, host_name, meters[index]));
  }
  if (node.rank_count > 0) node.slowest_nodes = {{node_index, host_name, node.compute_mean_seconds()}};
  return node;
}

void JobProfile::append_attempt(int attempt_restart_count, const AttemptProfile& attempt) {
  restart_count = attempt_restart_count;
  // The second term is the larger one unless every agent of the first attempt has been replaced.
  elapsed_s = std::max(elapsed_s + attempt.elapsed_s, attempt.job_elapsed_s);
  add_seconds(mean_seconds, attempt.compute_mean_seconds());
  discarded_s += last_attempt.unsaved_s;
  peak_unexpected = std::max(peak_unexpected, attempt.peak_unexpected);
  last_attempt = attempt;
}

double JobProfile::compute_remaining_seconds() const {
  return std::max(0.0, elapsed_s - std::reduce(mean_seconds.begin(), mean_seconds.end()));
}

}  // namespace libra
