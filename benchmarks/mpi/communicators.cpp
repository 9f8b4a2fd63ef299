// Each step creates a communicator, counts its members with an allreduce, and frees it. The allreduce checks the
// communicator, and includes any set-up that a library defers to the first use.
#include <array>
#include <numeric>

#include "cases.h"

namespace benchmarks {
namespace {

// The function stores a new communicator and returns its expected size.
using Constructor = int (*)(const Trial&, MPI_Comm*);

int count_ranks_of_same_parity(const Trial& trial) { return (trial.get_rank_count() + 1 - trial.get_rank() % 2) / 2; }

int create_duplicate(const Trial& trial, MPI_Comm* communicator) {
  MPI_Comm_dup(MPI_COMM_WORLD, communicator);
  return trial.get_rank_count();
}

int create_duplicate_nonblocking(const Trial& trial, MPI_Comm* communicator) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_idup(MPI_COMM_WORLD, communicator, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  return trial.get_rank_count();
}

int create_by_split(const Trial& trial, MPI_Comm* communicator) {
  MPI_Comm_split(MPI_COMM_WORLD, trial.get_rank() % 2, -trial.get_rank(), communicator);
  return count_ranks_of_same_parity(trial);
}

int create_by_node(const Trial&, MPI_Comm* communicator) {
  int size = 0;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, communicator);
  MPI_Comm_size(*communicator, &size);
  return size;
}

template <bool kIsCollectiveOverParent>
int create_from_group(const Trial& trial, MPI_Comm* communicator) {
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group group = MPI_GROUP_NULL;
  int ranges[][3] = {{trial.get_rank() % 2, trial.get_rank_count() - 1, 2}};
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_range_incl(world, 1, ranges, &group);
  if (kIsCollectiveOverParent) {
    MPI_Comm_create(MPI_COMM_WORLD, group, communicator);
  } else {
    MPI_Comm_create_group(MPI_COMM_WORLD, group, 0, communicator);
  }
  MPI_Group_free(&group);
  MPI_Group_free(&world);
  return count_ranks_of_same_parity(trial);
}

int create_cartesian(const Trial& trial, MPI_Comm* communicator) {
  std::array dimensions = {0, 0, 0};
  const std::array periods = {1, 1, 0};
  MPI_Dims_create(trial.get_rank_count(), dimensions.size(), dimensions.data());
  MPI_Cart_create(MPI_COMM_WORLD, dimensions.size(), dimensions.data(), periods.data(), 1, communicator);
  return trial.get_rank_count();
}

int create_ring_graph(const Trial& trial, MPI_Comm* communicator) {
  const int rank = trial.get_rank();
  const int successor = (rank + 1) % trial.get_rank_count();
  const int one = 1;
  MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &rank, &one, &successor, &one, MPI_INFO_NULL, 0, communicator);
  return trial.get_rank_count();
}

int create_cartesian_plane(const Trial& trial, MPI_Comm* communicator) {
  MPI_Comm grid = MPI_COMM_NULL;
  create_cartesian(trial, &grid);
  std::array<int, 3> dimensions, periods, coordinates;
  MPI_Cart_get(grid, dimensions.size(), dimensions.data(), periods.data(), coordinates.data());
  const std::array is_kept = {1, 1, 0};
  MPI_Cart_sub(grid, is_kept.data(), communicator);
  MPI_Comm_free(&grid);
  return dimensions[0] * dimensions[1];
}

int create_adjacent_ring_graph(const Trial& trial, MPI_Comm* communicator) {
  const int successor = (trial.get_rank() + 1) % trial.get_rank_count();
  const int predecessor = (trial.get_rank() + trial.get_rank_count() - 1) % trial.get_rank_count();
  const int weight = 1;
  MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, &predecessor, &weight, 1, &successor, &weight, MPI_INFO_NULL, 0,
                                 communicator);
  return trial.get_rank_count();
}

// Node i has one edge, to node i + 1, so the index array and the edge array differ only in their last element.
int create_global_ring_graph(const Trial& trial, MPI_Comm* communicator) {
  std::vector<int> indices(trial.get_rank_count());
  std::iota(indices.begin(), indices.end(), 1);
  std::vector<int> edges = indices;
  edges.back() = 0;
  MPI_Graph_create(MPI_COMM_WORLD, indices.size(), indices.data(), edges.data(), 0, communicator);
  return trial.get_rank_count();
}

int create_by_merge(const Trial& trial, MPI_Comm* communicator) {
  const int parity = trial.get_rank() % 2;
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm bridge = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, parity, 0, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - parity, 0, &bridge);
  MPI_Intercomm_merge(bridge, parity, communicator);
  MPI_Comm_free(&bridge);
  MPI_Comm_free(&half);
  return trial.get_rank_count();
}

template <Constructor kCreate>
void run_construction(Trial& trial) {
  trial.require_rank_count(2);
  const double mean_us = trial.measure_mean_us([&](const Step&) {
    MPI_Comm communicator = MPI_COMM_NULL;
    const int expected_size = kCreate(trial, &communicator);
    int member_count = 1;
    MPI_Allreduce(MPI_IN_PLACE, &member_count, 1, MPI_INT, MPI_SUM, communicator);
    trial.add_errors(member_count != expected_size);
    MPI_Comm_free(&communicator);
  });
  trial.record_metric("mean_us", mean_us);
}

}  // namespace

CaseTable get_communicator_cases() {
  return {{"comm_dup", run_construction<create_duplicate>},
          {"comm_idup", run_construction<create_duplicate_nonblocking>},
          {"comm_split", run_construction<create_by_split>},
          {"comm_split_type", run_construction<create_by_node>},
          {"comm_create", run_construction<create_from_group<true>>},
          {"comm_create_group", run_construction<create_from_group<false>>},
          {"cart_create", run_construction<create_cartesian>},
          {"cart_sub", run_construction<create_cartesian_plane>},
          {"graph_create", run_construction<create_global_ring_graph>},
          {"dist_graph_create_adjacent", run_construction<create_adjacent_ring_graph>},
          {"dist_graph_create", run_construction<create_ring_graph>},
          {"intercomm_merge", run_construction<create_by_merge>}};
}

}  // namespace benchmarks
