#include <gmock/gmock.h>

#include <climits>

#include "communicator/cartesian_topology.h"
#include "communicator/graph.h"
#include "communicator/group.h"
#include "support/error_matcher.h"

namespace libra {
namespace {

using testing::ElementsAre;

const CartesianGrid& get_cylinder() {
  static const CartesianGrid kGrid({{3, true}, {4, false}}, 12);
  return kGrid;
}

TEST(CartesianGrid, WrapsOnlyPeriodicCoordinates) {
  EXPECT_EQ(get_cylinder().get_rank(std::vector{-4, 1}), 9);
  EXPECT_THAT([] { get_cylinder().get_rank(std::vector{0, 4}); }, throws_error(ErrorClass::kArgument, "coords[1]=4"));
}

TEST(CartesianGrid, ShiftsByAnyDisplacement) {
  EXPECT_EQ(get_cylinder().shift_rank(9, 0, INT_MAX), 1);
  EXPECT_EQ(get_cylinder().shift_rank(9, 1, 2), 11);
  EXPECT_EQ(get_cylinder().shift_rank(9, 1, INT_MAX), kProcNull);
}

TEST(CartesianGrid, RejectsInvalidSizes) {
  EXPECT_THAT([] { CartesianGrid({{2}, {0}}, 4); }, throws_error(ErrorClass::kDimensions, "dims[1]=0"));
  EXPECT_THAT(
      [] {
        CartesianGrid({{65536}, {65536}}, 100000);
      },
      throws_error(ErrorClass::kArgument, "dims=65536x65536"));
}

TEST(CartesianTopology, ListsTheLowerNeighbourOfEachAxisFirst) {
  EXPECT_THAT(CartesianTopology(get_cylinder(), 0).get_sources(), ElementsAre(8, 4, kProcNull, 1));
}

TEST(Graph, ListsRepeatedEdges) {
  const std::vector edges{1, 1, 0, 0};
  const Graph graph(std::vector<int>{2, 4, 4}, edges, 3);
  EXPECT_THAT(graph.list_neighbours(0), ElementsAre(1, 1));
  EXPECT_THAT(graph.list_neighbours(2), ElementsAre());
  EXPECT_THAT([&] { graph.list_neighbours(3); }, throws_error(ErrorClass::kRank, "rank=3"));
}

}  // namespace
}  // namespace libra
