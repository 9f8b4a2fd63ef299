// Chooses the nodes of a job's first attempt.
//
// Restarts move node indices to spares, so a resumed job's checkpoint need not be on the hosts of the first slots.
// Invariant: no spare has newer records than any node. Without checkpoints, or if all agents see the same ones,
// each node index is the agent's slot. Cost: a sort, and O(nodes) per host that gets neither its slot nor its stored
// index.
#pragma once

#include "membership/view.h"

namespace libra::membership {

struct Candidate {
  Member member;
  StoredCheckpoints stored_checkpoints;
};

// `candidates` is in the order of the slots, and has each below `node_count`. The result has only its members, former
// hosts and evidence set.
View select_initial_members(std::vector<Candidate> candidates, int node_count, int slot_count);

}  // namespace libra::membership
