#include <random>

#include "mpi/communicator/fixture.h"

namespace libra::test {
namespace {

using GraphTest = CommunicatorTest;
// Pairs of a rank and a weight.
using Neighbours = std::vector<std::pair<int, int>>;

void expect_neighbours(MPI_Comm graph, const Neighbours& expected_sources, const Neighbours& expected_destinations) {
  int source_count = -1;
  int destination_count = -1;
  int is_weighted = -1;
  MPI_Dist_graph_neighbors_count(graph, &source_count, &destination_count, &is_weighted);
  EXPECT_EQ(is_weighted, 1);
  std::vector<int> ranks(source_count + destination_count);
  std::vector<int> weights(ranks.size());
  MPI_Dist_graph_neighbors(graph, source_count, ranks.data(), weights.data(), destination_count,
                           ranks.data() + source_count, weights.data() + source_count);
  Neighbours sources;
  Neighbours destinations;
  for (int index = 0; index < std::ssize(ranks); ++index) {
    (index < source_count ? sources : destinations).emplace_back(ranks[index], weights[index]);
  }
  EXPECT_EQ(sources, expected_sources);
  EXPECT_EQ(destinations, expected_destinations);
}

TEST_F(GraphTest, DescribesAGraphOfTheFirstRanks) {
  const int vertex_count = (get_size() + 1) / 2;
  std::vector<int> end_offsets;
  std::vector<int> edges;
  for (int vertex = 0; vertex < vertex_count; ++vertex) {
    edges.insert(edges.end(), {vertex, (vertex + 1) % vertex_count});
    end_offsets.push_back(2 * vertex + 2);
  }
  MPI_Comm& graph = add_communicator();
  MPI_Graph_create(MPI_COMM_WORLD, vertex_count, end_offsets.data(), edges.data(), 1, &graph);
  expect_members_or_null(graph, select_world_ranks([&](int rank) { return rank < vertex_count; }));
  int values[2] = {};
  MPI_Graph_map(MPI_COMM_WORLD, vertex_count, end_offsets.data(), edges.data(), &values[0]);
  EXPECT_EQ(values[0], graph == MPI_COMM_NULL ? MPI_UNDEFINED : get_rank());
  if (graph == MPI_COMM_NULL) return;
  MPI_Graphdims_get(graph, &values[0], &values[1]);
  EXPECT_THAT(values, testing::ElementsAre(vertex_count, 2 * vertex_count));
  MPI_Graph_neighbors(graph, vertex_count - 1, 2, values);
  EXPECT_THAT(values, testing::ElementsAre(vertex_count - 1, 0));
  std::vector<int> reported_edges(edges.size());
  MPI_Graph_get(graph, 1, 2 * vertex_count, values, reported_edges.data());
  EXPECT_THAT(values, testing::ElementsAre(2, 0));
  EXPECT_EQ(reported_edges, edges);
}

TEST_F(GraphTest, AdjacentGraphKeepsTheOrderOfItsArguments) {
  const int sources[] = {get_previous_rank(), get_rank()};
  const int destinations[] = {get_rank(), get_next_rank()};
  const int source_weights[] = {5, 0};
  const int destination_weights[] = {0, 5};
  MPI_Comm& graph = add_communicator();
  MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 2, sources, source_weights, 2, destinations, destination_weights,
                                 MPI_INFO_NULL, 1, &graph);
  expect_neighbours(graph, {{sources[0], 5}, {sources[1], 0}}, {{destinations[0], 0}, {destinations[1], 5}});
}

// Every rank draws the same edges, and passes a consecutive part of them. The weight is the edge's index.
TEST_F(GraphTest, DistributedGraphDeliversEachEdgeToBothEnds) {
  std::mt19937 generator(1);
  for (const int edge_count : {0, 1, 3, 40, 20'000}) {
    std::vector<int> sources;
    std::vector<int> destinations;
    std::vector<int> weights;
    Neighbours expected_sources;
    Neighbours expected_destinations;
    for (int edge = 0; edge < edge_count; ++edge) {
      const int source = static_cast<int>(generator() % get_size());
      const int destination = static_cast<int>(generator() % get_size());
      if (destination == get_rank()) expected_sources.emplace_back(source, edge);
      if (source == get_rank()) expected_destinations.emplace_back(destination, edge);
      if (edge * get_size() / edge_count != get_rank()) continue;
      sources.push_back(source);
      destinations.push_back(destination);
      weights.push_back(edge);
    }
    const std::vector<int> degrees(sources.size(), 1);
    MPI_Comm& graph = add_communicator();
    MPI_Dist_graph_create(MPI_COMM_WORLD, static_cast<int>(sources.size()), sources.data(), degrees.data(),
                          destinations.data(), weights.empty() ? MPI_WEIGHTS_EMPTY : weights.data(), MPI_INFO_NULL, 0,
                          &graph);
    expect_neighbours(graph, expected_sources, expected_destinations);
  }
}

TEST_F(GraphTest, RejectsInvalidArguments) {
  MPI_Comm& result = add_communicator();
  const int zero = 0;
  const int one = 1;
  int negative = -1;
  const auto create_distributed = [&](const int* degree, const int* destination, const int* weight) {
    return MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &zero, degree, destination, weight, MPI_INFO_NULL, 0, &result);
  };
  EXPECT_MPI_ERROR(create_distributed(&negative, &zero, &one), MPI_ERR_ARG, "degrees");
  EXPECT_MPI_ERROR(create_distributed(&one, &negative, &one), MPI_ERR_RANK, "destinations[0]");
  EXPECT_MPI_ERROR(create_distributed(&one, &zero, &negative), MPI_ERR_ARG, "weight");
  EXPECT_MPI_ERROR(MPI_Graph_create(MPI_COMM_WORLD, 1, &one, &one, 0, &result), MPI_ERR_ARG, "edges[0]");
  EXPECT_MPI_ERROR(MPI_Graph_create(MPI_COMM_WORLD, 1, &negative, &zero, 0, &result), MPI_ERR_ARG, "index[0]");
  EXPECT_MPI_ERROR(MPI_Graph_neighbors_count(MPI_COMM_WORLD, 0, &negative), MPI_ERR_TOPOLOGY);
}

TEST_F(GraphTest, AnEdgeWithOneEndFailsANeighbourhoodCollectiveOnEveryRank) {
  const int destination = get_next_rank();
  MPI_Comm& graph = add_communicator();
  MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 0, nullptr, MPI_UNWEIGHTED, get_rank() == 0 ? 1 : 0, &destination,
                                 MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &graph);
  MPI_Comm& duplicate = add_communicator();
  MPI_Comm_dup(graph, &duplicate);
  int output = 0;
  EXPECT_MPI_ERROR(MPI_Neighbor_allgather(&destination, 1, MPI_INT, &output, 1, MPI_INT, graph), MPI_ERR_NOT_SAME,
                   "edge");
  EXPECT_MPI_ERROR(MPI_Neighbor_alltoall(&destination, 1, MPI_INT, &output, 1, MPI_INT, duplicate), MPI_ERR_NOT_SAME,
                   "edge");
}

TEST_F(GraphTest, AnEdgeWithOneEndInAGeneralGraphFailsOnEveryRank) {
  if (get_size() == 1) return;
  const std::vector<int> end_offsets(get_size(), 1);
  const int destination = 1;
  MPI_Comm& graph = add_communicator();
  MPI_Graph_create(MPI_COMM_WORLD, get_size(), end_offsets.data(), &destination, 0, &graph);
  int output = 0;
  EXPECT_MPI_ERROR(MPI_Neighbor_allgather(&destination, 1, MPI_INT, &output, 1, MPI_INT, graph), MPI_ERR_NOT_SAME,
                   "edge");
}

// A leader that has left the construction sends its offer to one that still waits for edges.
TEST_F(GraphTest, TheEdgesDoNotMatchAnIntercommunicatorOfTheNewGraph) {
  if (get_size() == 1) return;
  const int rank = get_rank(), destination = get_next_rank(), one = 1;
  const bool is_upper = rank >= get_size() / 2;
  MPI_Comm& half = add_communicator();
  MPI_Comm_split(MPI_COMM_WORLD, is_upper, rank, &half);
  for (int iteration = 0; iteration < 100; ++iteration) {
    MPI_Comm graph = MPI_COMM_NULL, intercommunicator = MPI_COMM_NULL;
    ASSERT_EQ(MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &rank, &one, &destination, &one, MPI_INFO_NULL, 0, &graph),
              MPI_SUCCESS);
    ASSERT_EQ(MPI_Intercomm_create(half, 0, graph, is_upper ? 0 : get_size() / 2, 0, &intercommunicator), MPI_SUCCESS);
    expect_neighbours(graph, {{get_previous_rank(), 1}}, {{destination, 1}});
    MPI_Comm_free(&intercommunicator);
    MPI_Comm_free(&graph);
  }
}

}  // namespace
}  // namespace libra::test
