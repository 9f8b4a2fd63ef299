#pragma once

#include <map>
#include <vector>

#include "storage/failure.h"

namespace libra::storage {

// What one rank, or after merging a set of ranks, states about the validity of a save.
struct SaveVote {
  Outcome failure;
  // The lowest and the highest step that was passed, each with one rank that passed it.
  std::map<std::int64_t, int> step_ranks;
  std::int64_t message_balance = 0;        // messages sent minus messages received
  std::vector<std::uint64_t> call_digest;  // of the collective calls; sums to zero if the ranks agree
  bool has_state = false;                  // whether any shard holds a region or a file
  bool is_repeated_failure = false;        // whether a rank raises the unreported error of its previous save
  std::string warning;                     // of one rank, for stderr if the save is confirmed
  bool is_image = false;

  LIBRA_FIELDS(failure, step_ranks, message_balance, call_digest, has_state, is_repeated_failure, warning, is_image)
};

void merge(SaveVote& vote, SaveVote other);

struct SaveVerdict {
  Outcome failure;
  // The nonzero sum of the digests if that is the failure, for a rank to describe. Otherwise empty.
  std::vector<std::uint64_t> call_digest;
  bool is_repeated_failure = false;
  bool may_be_committed = false;  // no disk could record the failure, so a restart may use the save

  LIBRA_FIELDS(failure, call_digest, is_repeated_failure, may_be_committed)
};

// `vote` covers all ranks.
SaveVerdict evaluate_vote(const SaveVote& vote);

}  // namespace libra::storage
