// Finds the mismatches that exchange no conflicting message, such as a broadcast with two roots.
//
// Each call has an id: a hash of its communicator, sequence number and signature. One of its m members adds
// -(m - 1) * id to its process's digest and each other member adds id, modulo 2^64. The digests of all ranks therefore
// sum to zero if all members agree, in whatever order the calls were made, and otherwise almost surely do not. The
// digest has one sum per kind of call, to name the kinds that differ. Cost: one hash per call, and O(1) memory.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "collective/call_signature.h"
#include "communicator/communicator.h"

namespace libra {

using CallDigest = std::array<std::uint64_t, kCollectiveKindCount>;

// Returns the call's id. On an intercommunicator, signature.root is a world rank, or kProcNull on an idle member.
std::uint64_t record_call(const Communicator& communicator, std::uint64_t sequence, const CallSignature& signature);

// Adds a term of which another rank adds the negation if the two agree.
void record_term(CollectiveKind kind, std::uint64_t term);

// Makes every later check fail.
void record_failed_call(CollectiveKind kind);

const CallDigest& get_call_digest();

// `sum` is the nonzero sum of the digests of all ranks.
std::string describe_disagreement(const Engine& engine, const CallDigest& sum);

}  // namespace libra
