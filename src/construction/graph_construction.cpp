#include "construction/graph_construction.h"

#include "base/codec.h"
#include "collective/word_hash.h"
#include "construction/agreement.h"
#include "construction/pairwise_exchange.h"
#include "p2p/engine.h"

namespace libra {
namespace {

// An edge as one of its ends stores it.
struct HalfEdge {
  bool is_outgoing = false;
  int neighbour = 0;
  int weight = 0;

  LIBRA_FIELDS(is_outgoing, neighbour, weight)
};

MessagesByRank encode_half_edges(const Group& group, const std::vector<GraphEdge>& edges) {
  MessagesByRank messages;
  for (const auto& [source, destination, weight] : edges) {
    codec::write_value(messages[group.get_world_rank(source)], HalfEdge{true, destination, weight});
    codec::write_value(messages[group.get_world_rank(destination)], HalfEdge{false, source, weight});
  }
  return messages;
}

// Returns the number of members whose `messages` have one for this rank. Collective.
int count_incoming_messages(Communicator& parent, const MessagesByRank& messages) {
  std::vector<int> counts(parent.get_size());
  for (const auto& [world_rank, bytes] : messages) counts[parent.find_peer_rank(world_rank)] = 1;
  int count = 0;
  run_construction_step(create_reduce_scatter_block(parent, counts.data(),
                                                    {&count, 1, &get_predefined_type(TypeId::kInt)},
                                                    get_predefined_operation(OperationId::kSum)));
  return count;
}

Ref<const Topology> decode_topology(const MessagesByRank& messages, bool is_weighted) {
  Adjacency sources;
  Adjacency destinations;
  for (const auto& [world_rank, bytes] : messages) {
    for (ByteView input = bytes; !input.empty();) {
      const auto edge = codec::read_new_value<HalfEdge>(input);
      Adjacency& adjacency = edge.is_outgoing ? destinations : sources;
      adjacency.ranks.push_back(edge.neighbour);
      if (is_weighted) adjacency.weights.push_back(edge.weight);
    }
  }
  return make_ref<DistributedGraphTopology>(std::move(sources), std::move(destinations), is_weighted);
}

bool has_paired_edges(const Graph& graph) {
  std::uint64_t sum = 0;
  for (int vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    for (const int neighbour : graph.list_neighbours(vertex))
      sum += hash_words(vertex, neighbour) - hash_words(neighbour, vertex);
  }
  return sum == 0;
}

}  // namespace

Ref<Communicator> create_graph(Communicator& parent, Graph graph) {
  Bytes arguments = encode(graph.get_end_offsets());
  codec::write_value(arguments, graph.get_edges());
  const ContextId context =
      agree_on_context(parent, compute_equality_term(arguments, parent.get_rank(), parent.get_size()),
                       "the ranks differ in nnodes, index or edges");
  if (parent.get_rank() >= graph.get_vertex_count()) return {};
  auto communicator = make_ref<Communicator>(parent.get_engine(), context,
                                             include_first_ranks(parent.get_group(), graph.get_vertex_count()));
  const bool are_edges_paired = has_paired_edges(graph);
  auto topology = make_ref<GraphTopology>(std::move(graph), parent.get_rank());
  if (!are_edges_paired) topology->mark_unpaired_edge();
  communicator->set_topology(std::move(topology));
  return communicator;
}

Ref<Communicator> create_adjacent_graph(Communicator& parent, Adjacency sources, Adjacency destinations,
                                        bool is_weighted) {
  std::uint64_t term = 0;
  for (const int source : sources.ranks) term -= hash_words(source, parent.get_rank());
  for (const int destination : destinations.ranks) term += hash_words(parent.get_rank(), destination);
  const auto [context, are_edges_paired] = agree_on_checked_context(parent, term);
  auto topology = make_ref<DistributedGraphTopology>(std::move(sources), std::move(destinations), is_weighted);
  if (!are_edges_paired) topology->mark_unpaired_edge();
  auto communicator = make_ref<Communicator>(parent.get_engine(), context, &parent.get_group());
  communicator->set_topology(std::move(topology));
  return communicator;
}

Ref<Communicator> create_distributed_graph(Communicator& parent, const std::vector<GraphEdge>& edges,
                                           bool is_weighted) {
  const MessagesByRank messages = encode_half_edges(parent.get_group(), edges);
  const std::vector<int> sources(count_incoming_messages(parent, messages), kAnySource);
  auto communicator = make_ref<Communicator>(parent.get_engine(), agree_on_context(parent), &parent.get_group());
  // A context of their own keeps the wildcard from matching the messages of a later construction.
  communicator->set_topology(
      decode_topology(exchange_messages(*communicator, 0, messages, sources, kGraphEdgeContextOffset), is_weighted));
  return communicator;
}

}  // namespace libra
