#include "collective/call_digest.h"

#include <algorithm>

#include "collective/word_hash.h"
#include "p2p/engine.h"

namespace libra {
namespace {

struct CallRecord {
  ContextId context = 0;
  CallSignature signature;
};

CallDigest digest;
std::array<std::optional<CallRecord>, kCollectiveKindCount> last_calls;

void record_term(CollectiveKind kind, std::uint64_t term) { digest[static_cast<std::size_t>(kind)] += term; }

// A member that all members can name. It also tells apart the disjoint communicators that share a context.
int find_anchor_world_rank(const Communicator& communicator) {
  const int world_rank = communicator.get_group().get_world_rank(0);
  return communicator.is_intercommunicator() ? std::min(world_rank, communicator.get_peer_world_rank(0)) : world_rank;
}

std::int64_t compute_weight(const Communicator& communicator, int root, int anchor_world_rank) {
  if (!communicator.is_intercommunicator()) return communicator.get_rank() == 0 ? 1 - communicator.get_size() : 1;
  const int world_rank = communicator.get_engine().get_rank();
  if (root == kProcNull) return 0;
  if (root != CallSignature::kNone) return world_rank == root ? -communicator.get_peer_count() : 1;
  return world_rank == anchor_world_rank ? 1 - communicator.get_size() - communicator.get_peer_count() : 1;
}

}  // namespace

std::uint64_t record_call(const Communicator& communicator, std::uint64_t sequence, const CallSignature& signature,
                          std::optional<std::uint64_t> execution_index) {
  const int anchor_world_rank = find_anchor_world_rank(communicator);
  const std::uint64_t id =
      hash_words(communicator.get_context(), anchor_world_rank, sequence, signature.compute_hash());
  const std::uint64_t term = execution_index ? hash_words(id, *execution_index) : id;
  record_term(signature.kind, term * compute_weight(communicator, signature.root, anchor_world_rank));
  last_calls[static_cast<std::size_t>(signature.kind)] = CallRecord{communicator.get_context(), signature};
  return id;
}

void record_block(CollectiveKind kind, std::uint64_t call_id, int source, int destination, int sign) {
  record_term(kind, sign * hash_words(call_id + source, destination));
}

void record_failed_call(CollectiveKind kind) { record_term(kind, 1); }

const CallDigest& get_call_digest() { return digest; }

std::string describe_disagreement(const Engine& engine, const CallDigest& sum) {
  std::string kinds;
  std::string last_call;
  for (std::size_t kind = 0; kind < kCollectiveKindCount; ++kind) {
    if (sum[kind] == 0) continue;
    kinds += format_text("{}{}", kinds.empty() ? "" : ", ", get_kind_name(static_cast<CollectiveKind>(kind)));
    if (!last_call.empty() || !last_calls[kind]) continue;
    last_call =
        format_text("; the last such call of rank {} was {} on {}", engine.get_rank(),
                    last_calls[kind]->signature.describe(), describe_context(engine, last_calls[kind]->context));
  }
  return format_text(
      "collective mismatch: the members of a communicator made calls of {} that differ in order, root, "
      "byte count, op or datatype{}",
      kinds, last_call);
}

}  // namespace libra
