// The messages by which one host takes part in a sum over all hosts.
#pragma once

#include <string>
#include <vector>

namespace benchmarks {

struct Operation {
  enum class Kind { kSend, kReceiveAndAdd, kReceiveResult };

  Kind kind;
  int peer;
};

using Schedule = std::vector<Operation>;

// `text` lists stages such as "t8,x4,x2", whose radices multiply to `host_count`. In a stage of radix R, groups of R
// hosts combine their values: "x" by sending to each other (one latency, R - 1 messages per host), and "t" by sending
// to a leader that goes on alone and returns the result (two latencies, one message per other host).
Schedule parse_schedule(const std::string& text, int host_index, int host_count);

}  // namespace benchmarks
