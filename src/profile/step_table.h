// When the nodes finish each phase of a step.
#pragma once

#include <string>
#include <vector>

#include "profile/step_sampler.h"

namespace libra {

// The sampled steps of a rank, or those of a node, which finishes a phase with its last rank.
struct SampledSteps {
  std::uint64_t step_count = 0;
  std::vector<StepSample> samples;  // ascending
  int node_number = 0;
  std::string host_name;

  bool operator==(const SampledSteps& other) const = default;
  LIBRA_FIELDS(step_count, samples, node_number, host_name)
};

// Means over the sampled steps.
struct PhaseTimes {
  double half_s = 0;
  double ninety_percent_s = 0;
  double last_s = 0;

  bool operator==(const PhaseTimes& other) const = default;
  LIBRA_FIELDS(half_s, ninety_percent_s, last_s)
};

struct LateNode {
  int node_number = 0;
  std::string host_name;
  int step_count = 0;  // of the sampled steps in which it was the last to finish its computation

  bool operator==(const LateNode& other) const = default;
  LIBRA_FIELDS(node_number, host_name, step_count)
};

struct StepTable {
  std::uint64_t step_count = 0;
  int sample_count = 0;                          // 0 if there is no table
  std::array<PhaseTimes, kPhaseCount> phases{};  // by Phase
  std::vector<LateNode> late_nodes;              // the few that were last most often

  bool operator==(const StepTable& other) const = default;
  LIBRA_FIELDS(step_count, sample_count, phases, late_nodes)
};

// Both leave out the members that make other collective calls than the median one, such as I/O servers.
SampledSteps merge_rank_steps(std::vector<SampledSteps> ranks);
StepTable create_step_table(std::vector<SampledSteps> nodes);

}  // namespace libra
