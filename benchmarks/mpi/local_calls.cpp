// Calls that do not communicate: queries, attributes, groups, and tests that find nothing.
#include <array>
#include <numeric>

#include "cases.h"

namespace benchmarks {
namespace {

// `call` returns whether its result is correct. A batch hides the cost of the timed loop.
template <typename Call>
void measure_call(Trial& trial, Call call) {
  constexpr int kBatchSize = 16;
  const double batch_us = trial.measure_mean_us([&](const Step&) {
    for (int index = 0; index < kBatchSize; ++index) trial.add_errors(!call());
  });
  trial.record_metric("mean_us", batch_us / kBatchSize);
}

void run_rank_query(Trial& trial) {
  measure_call(trial, [&] {
    int rank = -1;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    return rank == trial.get_rank();
  });
}

void run_clock_query(Trial& trial) {
  double time_s = MPI_Wtime();
  measure_call(trial, [&] {
    const double previous_time_s = time_s;
    time_s = MPI_Wtime();
    return time_s >= previous_time_s;
  });
}

void run_attribute_access(Trial& trial) {
  int key = MPI_KEYVAL_INVALID;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &key, nullptr);
  measure_call(trial, [&] {
    void* value = nullptr;
    int is_found = 0;
    MPI_Comm_set_attr(MPI_COMM_WORLD, key, &trial);
    MPI_Comm_get_attr(MPI_COMM_WORLD, key, &value, &is_found);
    MPI_Comm_delete_attr(MPI_COMM_WORLD, key);
    return is_found && value == &trial;
  });
  MPI_Comm_free_keyval(&key);
}

void run_cartesian_queries(Trial& trial) {
  std::array dimensions = {0, 0, 0};
  const std::array periods = {1, 1, 1};
  MPI_Comm grid = MPI_COMM_NULL;
  MPI_Dims_create(trial.get_rank_count(), dimensions.size(), dimensions.data());
  MPI_Cart_create(MPI_COMM_WORLD, dimensions.size(), dimensions.data(), periods.data(), 0, &grid);
  measure_call(trial, [&] {
    std::array<int, 3> coordinates;
    int source = -1, destination = -1, rank = -2;
    MPI_Cart_shift(grid, 0, 1, &source, &destination);
    MPI_Cart_coords(grid, destination, coordinates.size(), coordinates.data());
    MPI_Cart_rank(grid, coordinates.data(), &rank);
    return rank == destination;
  });
  MPI_Comm_free(&grid);
}

void run_dimension_choice(Trial& trial) {
  const int node_count = trial.parse_positive_count();
  measure_call(trial, [&] {
    std::array dimensions = {0, 0, 0};
    MPI_Dims_create(node_count, dimensions.size(), dimensions.data());
    return dimensions[0] * dimensions[1] * dimensions[2] == node_count;
  });
}

// The even ranks in descending order, their complement, the union of both, and a translation of all its ranks.
void run_group_operations(Trial& trial) {
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  std::vector<int> ranks(trial.get_rank_count());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::vector<int> even_ranks;
  std::copy_if(ranks.rbegin(), ranks.rend(), std::back_inserter(even_ranks), [](int rank) { return rank % 2 == 0; });
  std::vector<int> world_ranks(ranks.size());
  measure_call(trial, [&] {
    std::array<MPI_Group, 3> groups;
    MPI_Group_incl(world, even_ranks.size(), even_ranks.data(), &groups[0]);
    MPI_Group_difference(world, groups[0], &groups[1]);
    MPI_Group_union(groups[0], groups[1], &groups[2]);
    MPI_Group_translate_ranks(groups[2], ranks.size(), ranks.data(), world, world_ranks.data());
    for (MPI_Group& group : groups) MPI_Group_free(&group);
    return std::equal(even_ranks.begin(), even_ranks.end(), world_ranks.begin());
  });
  MPI_Group_free(&world);
}

void run_empty_probe(Trial& trial) {
  measure_call(trial, [] {
    int is_found = 1;
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &is_found, MPI_STATUS_IGNORE);
    return !is_found;
  });
}

MPI_Request post_unmatched_receive() {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(nullptr, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
  return request;
}

bool cancel_receive(MPI_Request request) {
  MPI_Status status;
  int is_cancelled = 0;
  MPI_Cancel(&request);
  MPI_Wait(&request, &status);
  MPI_Test_cancelled(&status, &is_cancelled);
  return is_cancelled;
}

void run_empty_test(Trial& trial) {
  MPI_Request request = post_unmatched_receive();
  measure_call(trial, [&] {
    int is_complete = 1;
    MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
    return !is_complete;
  });
  trial.add_errors(!cancel_receive(request));
}

void run_cancellation(Trial& trial) {
  measure_call(trial, [] { return cancel_receive(post_unmatched_receive()); });
}

}  // namespace

CaseTable get_local_call_cases() {
  return {{"rank_query", run_rank_query},        {"wtime", run_clock_query},
          {"attribute", run_attribute_access},   {"cart_queries", run_cartesian_queries},
          {"dims_create", run_dimension_choice}, {"groups", run_group_operations},
          {"empty_iprobe", run_empty_probe},     {"empty_test", run_empty_test},
          {"cancel", run_cancellation}};
}

}  // namespace benchmarks
