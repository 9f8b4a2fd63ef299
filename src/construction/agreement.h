// The steps that constructions share. They run on the parent's collective sequence and never match a collective call
// of the program. On an intercommunicator they involve both groups. Cost: one broadcast or one allreduce.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "collective/collectives.h"
#include "communicator/communicator.h"

namespace libra {

template <typename Element>
TypedBuffer wrap_elements(Element* elements, std::size_t count) {
  return TypedBuffer::from_bytes(elements, static_cast<std::int64_t>(count * sizeof(Element)));
}

std::uint64_t hash_bytes(ByteView bytes);

Ref<Request> start_construction_step(Ref<Collective> collective);
void run_construction_step(Ref<Collective> collective);

ContextId allocate_context(const Engine& engine);

// Returns a new context, the same on every member.
ContextId agree_on_context(Communicator& parent);

struct CheckedContext {
  ContextId context;
  bool do_terms_cancel;
};

// Also checks whether the members' arguments fit together: their checksum terms then sum to zero modulo 2^64.
CheckedContext agree_on_checked_context(Communicator& parent, std::uint64_t checksum_term);

// Throws kNotSame with `mismatch_description` on every member unless the terms cancel.
ContextId agree_on_context(Communicator& parent, std::uint64_t checksum_term, std::string_view mismatch_description);

// Returns the term of `rank`, such that the terms of `rank_count` ranks cancel if they all have the same `arguments`.
std::uint64_t compute_equality_term(ByteView arguments, int rank, int rank_count);

}  // namespace libra
