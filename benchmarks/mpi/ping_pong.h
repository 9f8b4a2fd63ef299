#pragma once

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

}  // namespace benchmarks
