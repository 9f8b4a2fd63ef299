// Latency and message rate of contiguous messages, by each way to send and to receive.
#include <array>

#include "cases.h"
#include "common/buffer.h"
#include "ping_pong.h"

namespace benchmarks {
namespace {

constexpr int kTag = 0;
constexpr int kWindowSize = 64;

void send_standard(const Buffer& buffer, int peer) {
  MPI_Send(buffer.data(), buffer.size(), MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD);
}

void send_synchronous(const Buffer& buffer, int peer) {
  MPI_Ssend(buffer.data(), buffer.size(), MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD);
}

void receive_standard(const Buffer& buffer, int peer) {
  MPI_Recv(buffer.data(), buffer.size(), MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

void receive_with_wildcards(const Buffer& buffer, int) {
  MPI_Recv(buffer.data(), buffer.size(), MPI_DOUBLE, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

void receive_by_polling(const Buffer& buffer, int peer) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(buffer.data(), buffer.size(), MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD, &request);
  for (int is_complete = 0; !is_complete;) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
}

void receive_after_probe(const Buffer& buffer, int peer) {
  MPI_Probe(peer, kTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  receive_standard(buffer, peer);
}

void receive_after_iprobe(const Buffer& buffer, int peer) {
  for (int is_found = 0; !is_found;) MPI_Iprobe(peer, kTag, MPI_COMM_WORLD, &is_found, MPI_STATUS_IGNORE);
  receive_standard(buffer, peer);
}

void receive_after_mprobe(const Buffer& buffer, int peer) {
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Mprobe(peer, kTag, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  MPI_Mrecv(buffer.data(), buffer.size(), MPI_DOUBLE, &message, MPI_STATUS_IGNORE);
}

struct BufferPair {
  explicit BufferPair(int word_count) : outgoing(word_count), incoming(word_count) {}

  Buffer outgoing;
  Buffer incoming;
};

template <typename Send, typename Receive>
void measure_transfers(Trial& trial, const BufferPair& buffers, Send send, Receive receive) {
  const auto write_and_send = [&](int peer, const Payload& payload) {
    payload.write_words(buffers.outgoing.get_words());
    send(buffers.outgoing, peer);
  };
  measure_ping_pong(trial, write_and_send, [&](int peer, const Payload& payload) {
    receive(buffers.incoming, peer);
    trial.add_errors(payload.count_mismatches(buffers.incoming.get_words()));
  });
}

template <auto kSend, auto kReceive>
void run_ping_pong(Trial& trial) {
  measure_transfers(trial, BufferPair(trial.parse_byte_count_as_words()), kSend, kReceive);
}

void run_persistent_ping_pong(Trial& trial) {
  trial.require_rank_count(2);
  const BufferPair buffers(trial.parse_byte_count_as_words());
  const int word_count = buffers.outgoing.size();
  const int peer = trial.get_rank() == 0 ? 1 : 0;
  std::array<MPI_Request, 2> requests;
  MPI_Send_init(buffers.outgoing.data(), word_count, MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD, &requests[0]);
  MPI_Recv_init(buffers.incoming.data(), word_count, MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD, &requests[1]);
  const auto bind_request = [](MPI_Request& request) {
    return [&request](const Buffer&, int) {
      MPI_Start(&request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
    };
  };
  measure_transfers(trial, buffers, bind_request(requests[0]), bind_request(requests[1]));
  for (MPI_Request& request : requests) MPI_Request_free(&request);
}

void run_ring_shift(Trial& trial) {
  const BufferPair buffers(trial.parse_byte_count_as_words());
  const int rank = trial.get_rank();
  const int destination = (rank + 1) % trial.get_rank_count();
  const int source = (rank + trial.get_rank_count() - 1) % trial.get_rank_count();
  const double mean_us = trial.measure_mean_us([&](const Step& step) {
    Payload(step, rank).write_words(buffers.outgoing.get_words());
    MPI_Sendrecv(buffers.outgoing.data(), buffers.outgoing.size(), MPI_DOUBLE, destination, kTag,
                 buffers.incoming.data(), buffers.incoming.size(), MPI_DOUBLE, source, kTag, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    trial.add_errors(Payload(step, source).count_mismatches(buffers.incoming.get_words()));
  });
  trial.record_metric("mean_us", mean_us);
}

// Rank 0 sends a window of 8-byte messages, and rank 1 acknowledges the window.
void run_message_rate(Trial& trial) {
  trial.require_rank_count(2);
  const Buffer words(kWindowSize);
  const Buffer acknowledgement(0);
  std::array<MPI_Request, kWindowSize> requests;
  std::array<MPI_Status, kWindowSize> statuses;
  const auto send_window = [&](const Step& step) {
    const double first_word = Payload(step, 0).get_word(0);
    for (int index = 0; index < kWindowSize; ++index) {
      words[index] = first_word + index;
      MPI_Isend(&words[index], 1, MPI_DOUBLE, 1, kTag, MPI_COMM_WORLD, &requests[index]);
    }
    MPI_Waitall(kWindowSize, requests.data(), statuses.data());
    receive_standard(acknowledgement, 1);
  };
  const auto receive_window = [&](const Step& step) {
    for (int index = 0; index < kWindowSize; ++index) {
      MPI_Irecv(&words[index], 1, MPI_DOUBLE, 0, kTag, MPI_COMM_WORLD, &requests[index]);
    }
    MPI_Waitall(kWindowSize, requests.data(), statuses.data());
    const double first_word = Payload(step, 0).get_word(0);
    for (int index = 0; index < kWindowSize; ++index) trial.add_errors(words[index] != first_word + index);
    send_standard(acknowledgement, 0);
  };
  const double window_us = trial.measure_mean_us([&](const Step& step) {
    if (trial.get_rank() == 0) send_window(step);
    if (trial.get_rank() == 1) receive_window(step);
  });
  trial.record_metric("message_ns", 1e3 * window_us / kWindowSize);
}

}  // namespace

CaseTable get_point_to_point_cases() {
  return {{"pingpong", run_ping_pong<send_standard, receive_standard>},
          {"ssend", run_ping_pong<send_synchronous, receive_standard>},
          {"wildcard", run_ping_pong<send_standard, receive_with_wildcards>},
          {"test", run_ping_pong<send_standard, receive_by_polling>},
          {"probe", run_ping_pong<send_standard, receive_after_probe>},
          {"iprobe", run_ping_pong<send_standard, receive_after_iprobe>},
          {"mprobe", run_ping_pong<send_standard, receive_after_mprobe>},
          {"persistent", run_persistent_ping_pong},
          {"sendrecv", run_ring_shift},
          {"rate", run_message_rate}};
}

}  // namespace benchmarks
