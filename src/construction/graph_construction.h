// Communicators with a graph topology. Ranks keep their order, and a null result stands for MPI_COMM_NULL.
#pragma once

#include <vector>

#include "communicator/communicator.h"
#include "communicator/graph_topology.h"

namespace libra {

struct GraphEdge {
  int source = 0;
  int destination = 0;
  int weight = 0;  // Ignored in an unweighted graph.
};

// The members are the first graph.get_vertex_count() ranks of `parent`. Throws kNotSame if the ranks' graphs differ.
Ref<Communicator> create_graph(Communicator& parent, Graph graph);

// MPI_Dist_graph_create_adjacent. The caller has checked the ranks and weights. Programs create graphs with an edge
// that is listed at one end only, and merely query them, so that is no error before a neighbourhood collective. Cost:
// one allreduce.
Ref<Communicator> create_adjacent_graph(Communicator& parent, Adjacency sources, Adjacency destinations,
                                        bool is_weighted);

// MPI_Dist_graph_create: any rank may pass any edge. The caller has checked the ranks and weights. Neighbours are in
// the order of the rank that passed the edge, and then of its list. Cost: a reduce-scatter of one integer per rank,
// and one message to each rank that `edges` names.
Ref<Communicator> create_distributed_graph(Communicator& parent, const std::vector<GraphEdge>& edges, bool is_weighted);

}  // namespace libra
