#pragma once

#include "membership/acceptor.h"

namespace libra::simulation {

// An empty `record` gives a vote of job 0.
inline membership::Vote decode_vote(ByteView record) {
  return record.empty() ? membership::Vote() : decode<membership::VoteRecord>(record).vote;
}

}  // namespace libra::simulation
