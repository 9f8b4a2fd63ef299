#pragma once

#include "common/buffer.h"
#include "trial.h"

namespace benchmarks {

// Records half the round trip between ranks 0 and 1. Both functions take the peer's rank and the payload.
template <typename Send, typename Receive>
void measure_ping_pong(Trial& trial, Send send, Receive receive) {
  trial.require_rank_count(2);
  const int rank = trial.get_rank();
  const double round_trip_us = trial.measure_mean_us([&](const Step& step) {
    for (int sender = 0; sender < 2 && rank < 2; ++sender) {
      if (rank == sender) {
        send(1 - rank, Payload(step, sender));
      } else {
        receive(sender, Payload(step, sender));
      }
    }
  });
  trial.record_metric("mean_us", round_trip_us / 2);
}

struct BufferPair {
  explicit BufferPair(int word_count) : outgoing(word_count), incoming(word_count) {}

  Buffer outgoing;
  Buffer incoming;
};

// The same for contiguous buffers, which it writes and checks. Both functions take a buffer and the peer's rank.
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

}  // namespace benchmarks
