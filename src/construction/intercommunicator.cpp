#include "construction/intercommunicator.h"

#include <algorithm>
#include <string>
#include <variant>

#include "base/codec.h"
#include "construction/agreement.h"
#include "construction/pairwise_exchange.h"
#include "p2p/engine.h"

namespace libra {
namespace {

struct GroupOffer {
  ContextId context = 0;
  std::vector<int> world_ranks;

  LIBRA_FIELDS(context, world_ranks)
};

struct LeaderError {
  ErrorClass error_class = ErrorClass::kOther;
  std::string message;

  LIBRA_FIELDS(error_class, message)
};

using LeaderResult = std::variant<GroupOffer, LeaderError>;

int find_remote_world_rank(const Communicator& local_communicator, const RemoteLeader& leader) {
  const Communicator& peer_communicator = *leader.peer_communicator;
  if (leader.rank < 0 || leader.rank >= peer_communicator.get_peer_count()) {
    throw_error(ErrorClass::kRank, "remote_leader={} is not a rank of peer_comm, whose size is {}", leader.rank,
                peer_communicator.get_peer_count());
  }
  const int world_rank = peer_communicator.get_peer_world_rank(leader.rank);
  if (local_communicator.get_group().contains(world_rank)) {
    throw_error(ErrorClass::kRank, "remote_leader={} is a member of local_comm", leader.rank);
  }
  return world_rank;
}

// Returns the remote group, with the lower of the two leaders' contexts.
GroupOffer exchange_offers(const Communicator& local_communicator, const RemoteLeader& leader) {
  Engine& engine = local_communicator.get_engine();
  const GroupOffer offer{allocate_context(engine), local_communicator.get_group().list_world_ranks()};
  const int remote_world_rank = find_remote_world_rank(local_communicator, leader);
  const MessagesByRank messages = exchange_messages(*leader.peer_communicator, leader.tag,
                                                    {{remote_world_rank, encode(offer)}}, {remote_world_rank});
  auto remote_offer = decode<GroupOffer>(messages.at(remote_world_rank));
  remote_offer.context = std::min(remote_offer.context, offer.context);
  return remote_offer;
}

LeaderResult run_leader(const Communicator& local_communicator,
                        const std::function<RemoteLeader()>& get_remote_leader) {
  try {
    return exchange_offers(local_communicator, get_remote_leader());
  } catch (const Error& error) {
    local_communicator.get_engine().throw_if_failed();
    return LeaderError{error.get_class(), error.what()};
  }
}

void broadcast_bytes(Communicator& communicator, Bytes& bytes, int root) {
  std::size_t byte_count = bytes.size();
  run_construction_step(create_broadcast(communicator, wrap_elements(&byte_count, 1), root));
  bytes.resize(byte_count);
  run_construction_step(create_broadcast(communicator, wrap_elements(bytes.data(), byte_count), root));
}

}  // namespace

Ref<Communicator> create_intercommunicator(Communicator& local_communicator, int local_leader,
                                           const std::function<RemoteLeader()>& get_remote_leader) {
  if (local_leader < 0 || local_leader >= local_communicator.get_size()) {
    throw_error(ErrorClass::kRank, "local_leader={} is not a rank of local_comm, whose size is {}", local_leader,
                local_communicator.get_size());
  }
  Bytes bytes;
  if (local_communicator.get_rank() == local_leader) bytes = encode(run_leader(local_communicator, get_remote_leader));
  broadcast_bytes(local_communicator, bytes, local_leader);
  const auto result = decode<LeaderResult>(bytes);
  if (const auto* error = std::get_if<LeaderError>(&result)) throw Error(error->error_class, error->message);
  const auto& offer = std::get<GroupOffer>(result);
  const auto remote_group = make_ref<Group>(offer.world_ranks);
  check_groups_disjoint(local_communicator.get_group(), *remote_group, ErrorClass::kCommunicator);
  return make_ref<Communicator>(local_communicator.get_engine(), offer.context, &local_communicator.get_group(),
                                remote_group);
}

}  // namespace libra
