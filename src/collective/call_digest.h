// Finds the mismatches that exchange no conflicting message, such as a broadcast with two roots.
//
// Each call has an id: a hash of its communicator, sequence number and signature. One of its m members adds
// -(m - 1) * id to its process's digest and each other member adds id, modulo 2^64. The digests of all ranks therefore
// sum to zero if all members agree, in whatever order the calls were made, and otherwise almost surely do not. The
// digest has one sum per kind of call, to name the kinds that differ. Cost: one hash per call, and O(1) memory.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "collective/call_signature.h"
#include "communicator/communicator.h"

namespace libra {

using CallDigest = std::array<std::uint64_t, kCollectiveKindCount>;

// Returns the call's id. On an intercommunicator, signature.root is a world rank, or kProcNull on an idle member.
// The executions of a persistent call share the id, but not the term, or else unequal counts could cancel.
std::uint64_t record_call(const Communicator& communicator, std::uint64_t sequence, const CallSignature& signature,
                          std::optional<std::uint64_t> execution_index);

// For a call that skips empty blocks, where only the digest can tell that one end of a transfer takes it for empty. The
// source of a block passes the `sign` 1, and its destination -1.
void record_block(CollectiveKind kind, std::uint64_t call_id, int source, int destination, int sign);

// Makes every later check fail.
void record_failed_call(CollectiveKind kind);

const CallDigest& get_call_digest();

// `sum` is the nonzero sum of the digests of all ranks.
std::string describe_disagreement(const Engine& engine, const CallDigest& sum);

}  // namespace libra
