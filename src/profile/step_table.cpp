#include "profile/step_table.h"

#include <map>

namespace libra {
namespace {

// A failure stops the ranks in different steps.
constexpr std::uint64_t kMaxStepCountDifference = 2;
constexpr std::size_t kMaxLateNodeCount = 3;

using StepRows = std::map<std::uint32_t, std::vector<StepSample>>;  // by step number, then by member

// Returns the median member's count.
std::uint64_t remove_dissimilar_members(std::vector<SampledSteps>& members) {
  if (members.empty()) return 0;
  std::ranges::stable_sort(members, {}, &SampledSteps::step_count);
  const std::uint64_t step_count = members[members.size() / 2].step_count;
  std::erase_if(members, [&](const SampledSteps& member) {
    return std::max(member.step_count, step_count) - std::min(member.step_count, step_count) > kMaxStepCountDifference;
  });
  return step_count;
}

StepRows list_common_steps(const std::vector<SampledSteps>& members) {
  StepRows rows;
  for (const SampledSteps& member : members) {
    for (const StepSample& sample : member.samples) rows[sample.step_number].push_back(sample);
  }
  std::erase_if(rows, [&](const auto& row) { return row.second.size() != members.size(); });
  return rows;
}

auto select_phase(std::size_t phase) {
  return [phase](const StepSample& sample) { return sample.end_times_s[phase]; };
}

}  // namespace

SampledSteps merge_rank_steps(std::vector<SampledSteps> ranks) {
  SampledSteps node{remove_dissimilar_members(ranks)};
  for (const auto& [step_number, row] : list_common_steps(ranks)) {
    StepSample& sample = node.samples.emplace_back(StepSample{step_number});
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase)
      sample.end_times_s[phase] = std::ranges::max(row, {}, select_phase(phase)).end_times_s[phase];
  }
  return node;
}

StepTable create_step_table(std::vector<SampledSteps> nodes) {
  StepTable table{remove_dissimilar_members(nodes)};
  StepRows rows = list_common_steps(nodes);
  table.sample_count = static_cast<int>(rows.size());
  std::map<std::size_t, int> last_counts;  // by position in `nodes`
  for (auto& [step_number, row] : rows) {
    const auto computation = static_cast<std::size_t>(Phase::kComputation);
    ++last_counts[std::ranges::max_element(row, {}, select_phase(computation)) - row.begin()];
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
      std::ranges::sort(row, {}, select_phase(phase));
      const auto get_share = [&, &row = row](std::size_t percent) {
        return double{row[(row.size() * percent - 1) / 100].end_times_s[phase]} / table.sample_count;
      };
      table.phases[phase].half_s += get_share(50);
      table.phases[phase].ninety_percent_s += get_share(90);
      table.phases[phase].last_s += get_share(100);
    }
  }
  for (const auto& [position, count] : last_counts)
    table.late_nodes.push_back({nodes[position].node_number, nodes[position].host_name, count});
  std::ranges::stable_sort(table.late_nodes, std::greater(), &LateNode::step_count);
  table.late_nodes.resize(std::min(table.late_nodes.size(), kMaxLateNodeCount));
  return table;
}

}  // namespace libra
