// The calls that complete several requests. In each step, every rank sends COUNT messages of 8 bytes to its successor
// and receives as many from its predecessor.
#include "cases.h"
#include "common/buffer.h"

namespace benchmarks {
namespace {

struct RequestArray {
  explicit RequestArray(int count) : count(count), handles(count), indices(count), statuses(count) {}

  int count;
  std::vector<MPI_Request> handles;
  std::vector<int> indices;
  std::vector<MPI_Status> statuses;
};

void complete_by_waitall(RequestArray& array) { MPI_Waitall(array.count, array.handles.data(), array.statuses.data()); }

void complete_by_wait(RequestArray& array) {
  for (MPI_Request& handle : array.handles) MPI_Wait(&handle, MPI_STATUS_IGNORE);
}

void complete_by_testall(RequestArray& array) {
  for (int is_done = 0; !is_done;) MPI_Testall(array.count, array.handles.data(), &is_done, array.statuses.data());
}

void complete_by_waitany(RequestArray& array) {
  for (int& index : array.indices) MPI_Waitany(array.count, array.handles.data(), &index, MPI_STATUS_IGNORE);
}

void complete_by_testany(RequestArray& array) {
  for (int& index : array.indices) {
    for (int is_done = 0; !is_done;)
      MPI_Testany(array.count, array.handles.data(), &index, &is_done, MPI_STATUS_IGNORE);
  }
}

template <auto kCompleteSome>
void complete_in_batches(RequestArray& array) {
  for (int pending_count = array.count, batch_size = 0; pending_count > 0; pending_count -= batch_size) {
    kCompleteSome(array.count, array.handles.data(), &batch_size, array.indices.data(), array.statuses.data());
  }
}

// Parameters: COUNT[:nonblocking|persistent].
template <auto kComplete>
void run_exchange(Trial& trial) {
  const int count = trial.parse_positive_count();
  const bool is_persistent = trial.parse_choice({"nonblocking", "persistent"}) == "persistent";
  const int destination = (trial.get_rank() + 1) % trial.get_rank_count();
  const int source = (trial.get_rank() + trial.get_rank_count() - 1) % trial.get_rank_count();
  const Buffer outgoing(count);
  const Buffer incoming(count);
  RequestArray array(2 * count);
  const auto create_requests = [&](auto receive, auto send) {
    for (int tag = 0; tag < count; ++tag)
      receive(&incoming[tag], 1, MPI_DOUBLE, source, tag, MPI_COMM_WORLD, &array.handles[tag]);
    for (int tag = 0; tag < count; ++tag)
      send(&outgoing[tag], 1, MPI_DOUBLE, destination, tag, MPI_COMM_WORLD, &array.handles[count + tag]);
  };
  if (is_persistent) create_requests(MPI_Recv_init, MPI_Send_init);
  const double mean_us = trial.measure_mean_us([&](const Step& step) {
    const double first_word = Payload(step, trial.get_rank()).get_word(0);
    for (int tag = 0; tag < count; ++tag) outgoing[tag] = first_word + tag;
    if (is_persistent) {
      MPI_Startall(array.count, array.handles.data());
    } else {
      create_requests(MPI_Irecv, MPI_Isend);
    }
    kComplete(array);
    const double first_expected_word = Payload(step, source).get_word(0);
    for (int tag = 0; tag < count; ++tag) trial.add_errors(incoming[tag] != first_expected_word + tag);
  });
  for (int index = 0; is_persistent && index < array.count; ++index) MPI_Request_free(&array.handles[index]);
  trial.record_metric("mean_us", mean_us);
}

}  // namespace

CaseTable get_completion_cases() {
  return {{"wait", run_exchange<complete_by_wait>},
          {"waitall", run_exchange<complete_by_waitall>},
          {"waitany", run_exchange<complete_by_waitany>},
          {"waitsome", run_exchange<complete_in_batches<MPI_Waitsome>>},
          {"testall", run_exchange<complete_by_testall>},
          {"testany", run_exchange<complete_by_testany>},
          {"testsome", run_exchange<complete_in_batches<MPI_Testsome>>}};
}

}  // namespace benchmarks
