#include "construction/agreement.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

#include "communicator/context.h"
#include "p2p/engine.h"

namespace libra {

std::uint64_t hash_bytes(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

Ref<Request> start_construction_step(Ref<Collective> collective) {
  collective->mark_as_construction();
  return start_collective(std::move(collective));
}

void run_construction_step(Ref<Collective> collective) {
  collective->mark_as_construction();
  run_collective(std::move(collective));
}

ContextId allocate_context(const Engine& engine) {
  return allocate_context(engine.get_rank(), engine.get_placement().get_rank_count());
}

ContextId agree_on_context(Communicator& parent) {
  ContextId context = allocate_context(parent.get_engine());
  run_construction_step(create_broadcast(parent.get_union_communicator(), wrap_elements(&context, 1), 0));
  return context;
}

CheckedContext agree_on_checked_context(Communicator& parent, std::uint64_t checksum_term) {
  Communicator& members = parent.get_union_communicator();
  std::array<std::uint64_t, 2> sums{members.get_rank() == 0 ? allocate_context(parent.get_engine()) : 0, checksum_term};
  const TypedBuffer buffer{sums.data(), std::ssize(sums), &get_predefined_type(TypeId::kUint64)};
  run_construction_step(create_allreduce(members, sums.data(), buffer, get_predefined_operation(OperationId::kSum)));
  return {.context = sums[0], .do_terms_cancel = sums[1] == 0};
}

ContextId agree_on_context(Communicator& parent, std::uint64_t checksum_term, std::string_view mismatch_description) {
  const auto [context, do_terms_cancel] = agree_on_checked_context(parent, checksum_term);
  if (!do_terms_cancel) {
    throw_error(ErrorClass::kNotSame, "collective mismatch on {}: {}",
                describe_context(parent.get_engine(), parent.get_context()), mismatch_description);
  }
  return context;
}

std::uint64_t compute_equality_term(ByteView arguments, int rank, int rank_count) {
  return hash_bytes(arguments) * static_cast<std::uint64_t>(rank == 0 ? 1 - rank_count : 1);
}

}  // namespace libra
