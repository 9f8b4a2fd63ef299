// Messages of integers from each world rank to the next, whose contents identify their source and tag.
#pragma once

#include <numeric>
#include <vector>

#include "mpi/support/mpi_test.h"

namespace libra::test {

// Above the eager limit.
inline constexpr int kLargeCount = 400'000;

inline std::vector<int> create_payload(int source, int tag, int count) {
  std::vector<int> values(count);
  std::iota(values.begin(), values.end(), source * 1'000'000 + tag * 1'000);
  return values;
}

inline int get_int_count(const MPI_Status& status) {
  int count = -1;
  MPI_Get_count(&status, MPI_INT, &count);
  return count;
}

struct RingMessage {
  explicit RingMessage(int tag, int count = 1, MPI_Comm communicator = MPI_COMM_WORLD)
      : tag(tag),
        count(count),
        communicator(communicator),
        input(create_payload(get_rank(), tag, count)),
        output(count, -1) {}

  // `function` is a send function; `extra_arguments` follow the communicator.
  template <typename Function, typename... Arguments>
  int send_with(Function function, Arguments... extra_arguments) {
    return function(input.data(), count, MPI_INT, get_next_rank(), tag, communicator, extra_arguments...);
  }
  template <typename Function, typename Argument>
  int receive_with(Function function, Argument status_or_request) {
    return function(output.data(), count, MPI_INT, get_previous_rank(), tag, communicator, status_or_request);
  }

  void send() { send_with(MPI_Send); }
  void receive() { receive_with(MPI_Recv, MPI_STATUS_IGNORE); }
  MPI_Request start_receive() {
    MPI_Request request = MPI_REQUEST_NULL;
    receive_with(MPI_Irecv, &request);
    return request;
  }

  bool has_expected_output() const { return output == create_payload(get_previous_rank(), tag, count); }
  bool matches_status(const MPI_Status& status) const {
    return status.MPI_SOURCE == get_previous_rank() && status.MPI_TAG == tag && get_int_count(status) == count;
  }

  int tag;
  int count;
  MPI_Comm communicator;
  std::vector<int> input;
  std::vector<int> output;
};

}  // namespace libra::test
