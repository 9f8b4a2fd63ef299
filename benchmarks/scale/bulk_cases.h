// The cases of scale_benchmark that time one operation of all ranks; see docs/scale.md. Every function is collective.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace benchmarks {

struct Measurement {
  // Valid on rank 0.
  std::map<std::string, double> metrics;
  // The wrong values that this rank has received.
  std::int64_t error_count = 0;
};

Measurement measure_incast(double rank_byte_count);
Measurement measure_gatherv(double total_byte_count);
Measurement measure_scatterv(double total_byte_count);
Measurement measure_alltoall(double pair_byte_count);
Measurement measure_sum(double call_count);
Measurement measure_constructors();
// Saves a checkpoint, kills all ranks `delay_s` after the start of the save, and returns in the restarted job.
Measurement measure_crash(double delay_s);

}  // namespace benchmarks
