// Latency and message rate of contiguous messages, by each way to send and to receive.
#include <array>
#include <numeric>
#include <stdexcept>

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

void send_nonblocking(const Buffer& buffer, int peer) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Isend(buffer.data(), buffer.size(), MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

void send_buffered(const Buffer& buffer, int peer) {
  MPI_Bsend(buffer.data(), buffer.size(), MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD);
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

void receive_after_improbe(const Buffer& buffer, int peer) {
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  for (int is_found = 0; !is_found;) MPI_Improbe(peer, kTag, MPI_COMM_WORLD, &is_found, &message, MPI_STATUS_IGNORE);
  MPI_Imrecv(buffer.data(), buffer.size(), MPI_DOUBLE, &message, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

template <auto kSend, auto kReceive>
void run_ping_pong(Trial& trial) {
  measure_transfers(trial, BufferPair(trial.parse_byte_count_as_words()), kSend, kReceive);
}

// A library may release a message's space only after the next send has begun, so the buffer holds two.
void run_buffered_ping_pong(Trial& trial) {
  const BufferPair buffers(trial.parse_byte_count_as_words());
  const Buffer attached(2 * (buffers.outgoing.size() + MPI_BSEND_OVERHEAD));
  int byte_count = attached.get_words().size_bytes();
  void* address = attached.data();
  MPI_Buffer_attach(address, byte_count);
  measure_transfers(trial, buffers, send_buffered, receive_standard);
  MPI_Buffer_detach(&address, &byte_count);
}

// Takes over a persistent send and a persistent receive. `mark_ready` runs between the start of a send and its wait.
template <typename MarkReady>
void measure_persistent_transfers(Trial& trial, const BufferPair& buffers, MPI_Request send, MPI_Request receive,
                                  MarkReady mark_ready) {
  const auto run_send = [&](const Buffer&, int) {
    MPI_Start(&send);
    mark_ready(send);
    MPI_Wait(&send, MPI_STATUS_IGNORE);
  };
  measure_transfers(trial, buffers, run_send, [&](const Buffer&, int) {
    MPI_Start(&receive);
    MPI_Wait(&receive, MPI_STATUS_IGNORE);
  });
  MPI_Request_free(&send);
  MPI_Request_free(&receive);
}

void run_persistent_ping_pong(Trial& trial) {
  trial.require_rank_count(2);
  const BufferPair buffers(trial.parse_byte_count_as_words());
  const int word_count = buffers.outgoing.size();
  const int peer = trial.get_rank() == 0 ? 1 : 0;
  MPI_Request send = MPI_REQUEST_NULL;
  MPI_Request receive = MPI_REQUEST_NULL;
  MPI_Send_init(buffers.outgoing.data(), word_count, MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD, &send);
  MPI_Recv_init(buffers.incoming.data(), word_count, MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD, &receive);
  measure_persistent_transfers(trial, buffers, send, receive, [](MPI_Request) {});
}

void run_partitioned_ping_pong(Trial& trial) {
  constexpr int kMaxPartitionCount = 8;
  if (trial.get_rank_count() != 2) throw std::invalid_argument("the rank count is not 2");
  const BufferPair buffers(trial.parse_byte_count_as_words());
  const int partition_count = std::gcd(buffers.outgoing.size(), kMaxPartitionCount);
  const int word_count = buffers.outgoing.size() / partition_count;
  const int peer = 1 - trial.get_rank();
  MPI_Request send = MPI_REQUEST_NULL;
  MPI_Request receive = MPI_REQUEST_NULL;
  MPI_Psend_init(buffers.outgoing.data(), partition_count, word_count, MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD,
                 MPI_INFO_NULL, &send);
  MPI_Precv_init(buffers.incoming.data(), partition_count, word_count, MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD,
                 MPI_INFO_NULL, &receive);
  measure_persistent_transfers(trial, buffers, send, receive, [&](MPI_Request request) {
    for (int partition = 0; partition < partition_count; ++partition) MPI_Pready(partition, request);
  });
}

// Each rank posts its next receive before it sends, which makes the peer's ready send valid.
void run_ready_ping_pong(Trial& trial) {
  trial.require_rank_count(2);
  const BufferPair buffers(trial.parse_byte_count_as_words());
  MPI_Request request = MPI_REQUEST_NULL;
  const auto post_receive = [&](int peer) {
    MPI_Irecv(buffers.incoming.data(), buffers.incoming.size(), MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD, &request);
  };
  const auto send = [&](const Buffer& buffer, int peer) {
    post_receive(peer);
    MPI_Rsend(buffer.data(), buffer.size(), MPI_DOUBLE, peer, kTag, MPI_COMM_WORLD);
  };
  if (trial.get_rank() == 1) post_receive(0);
  measure_transfers(trial, buffers, send, [&](const Buffer&, int) { MPI_Wait(&request, MPI_STATUS_IGNORE); });
  if (trial.get_rank() == 0) send_standard(buffers.outgoing, 1);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

// With kReplaces, the received message overwrites the one that was sent.
template <int kDistance, bool kReplaces>
void run_ring_shift(Trial& trial) {
  const BufferPair buffers(trial.parse_byte_count_as_words());
  const Buffer& outgoing = kReplaces ? buffers.incoming : buffers.outgoing;
  const int rank = trial.get_rank();
  const int destination = (rank + kDistance) % trial.get_rank_count();
  const int source = (rank + trial.get_rank_count() - kDistance) % trial.get_rank_count();
  const double mean_us = trial.measure_mean_us([&](const Step& step) {
    Payload(step, rank).write_words(outgoing.get_words());
    if (kReplaces) {
      MPI_Sendrecv_replace(outgoing.data(), outgoing.size(), MPI_DOUBLE, destination, kTag, source, kTag,
                           MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    } else {
      MPI_Sendrecv(outgoing.data(), outgoing.size(), MPI_DOUBLE, destination, kTag, buffers.incoming.data(),
                   buffers.incoming.size(), MPI_DOUBLE, source, kTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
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
          {"improbe", run_ping_pong<send_standard, receive_after_improbe>},
          {"isend", run_ping_pong<send_nonblocking, receive_standard>},
          {"bsend", run_buffered_ping_pong},
          {"rsend", run_ready_ping_pong},
          {"persistent", run_persistent_ping_pong},
          {"partitioned", run_partitioned_ping_pong},
          {"self", run_ring_shift<0, false>},
          {"sendrecv", run_ring_shift<1, false>},
          {"sendrecv_replace", run_ring_shift<1, true>},
          {"rate", run_message_rate}};
}

}  // namespace benchmarks
