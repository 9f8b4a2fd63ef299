// What the next plan is likely to be while a node is silent but not yet lost. Storage prepares for it. No decision
// depends on it.
#pragma once

#include <set>

#include "base/codec.h"

namespace libra {

struct LossPrediction {
  std::set<int> node_indices;
  // The recipient would run the ranks in [first_rank, end_rank).
  int first_rank = 0;
  int end_rank = 0;

  LIBRA_FIELDS(node_indices, first_rank, end_rank)
};

}  // namespace libra
